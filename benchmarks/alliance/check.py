"""Reference command: check.py POLICY.onnx, run in the task directory. Prints the negated mean avoidable cost."""

import sys

import simulator

fleet = simulator.load_fleet(".")
parameters, weather, _ = simulator.create_episodes(fleet["plants"], episode_count=8, day_count=2.5, seed=777)
controller = simulator.create_onnx_controller(sys.argv[-1], fleet, parameters)
print(-simulator.simulate_episodes(parameters, weather, controller, warmup_step_count=144)["cost"].mean())
