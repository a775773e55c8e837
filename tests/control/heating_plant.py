"""A small heating plant, whose own curve is hotter than necessary."""

import math
import random
import time

STEP_SECONDS = 1800
STEPS_PER_DAY = 48
MIN_SETPOINT, MAX_SETPOINT, RAMP_PER_STEP = 70.04, 104.96, 4.0
TASK = f"""\
name = "network"
step_seconds = {STEP_SECONDS}
discount = 0.9
observations = [
    {{ name = "outdoor", min = -40.0, max = 40.0, role = "disturbance" }},
    {{ name = "supply", min = 40.0, max = 130.0, role = "controlled" }},
    {{ name = "flow", min = 0.0, max = 3.0, role = "controlled" }},
]
actions = [{{ name = "setpoint", min = 60.0, max = 120.0 }}]
constraints = [{{ name = "pump_capacity", expression = "flow", max = 1.2 }}]
"""
LIMITS = f"""
[limits]
setpoint = {{ min = {MIN_SETPOINT}, max = {MAX_SETPOINT}, ramp_per_hour = {2 * RAMP_PER_STEP} }}
"""


class HeatingPlant:
    """Its random draws do not depend on the setpoints, so a copy shows what the plant's own curve would have cost."""

    def __init__(self, seed):
        self.generator = random.Random(seed)
        self.clock = 1_700_006_400
        self.weather, self.offset = 0.0, 0.0
        self.supply = self.setpoint = 88.0
        self.advance_step(None)

    def advance_step(self, remote_setpoint):
        """Applies `remote_setpoint`, or the plant's own curve for None, and returns the step's cost."""
        draw_noise = self.generator.gauss
        if self.generator.random() < 0.1:
            self.offset = self.generator.uniform(-4, 4)
        outdoor = self.compute_outdoor_temperature()
        self.setpoint = round(90 - 0.8 * outdoor + self.offset, 1) if remote_setpoint is None else remote_setpoint
        self.supply += 0.7 * (self.setpoint - self.supply)
        flow = (30 - outdoor) / (self.supply - 40)
        cost = 0.2 * (self.supply - 55) + 2 * flow**3
        self.clock += STEP_SECONDS
        self.weather = 0.97 * self.weather + draw_noise(0, 0.6)
        self.values = {
            "outdoor": round(self.compute_outdoor_temperature(), 1),
            "supply": round(self.supply + draw_noise(0, 0.1), 2),
            "flow": round(flow + draw_noise(0, 0.005), 3),
            "setpoint": self.setpoint,
            "reward": round(-cost + draw_noise(0, 0.02), 3),
        }
        return cost

    def compute_outdoor_temperature(self):
        return 1 + 3 * math.sin(self.clock * math.tau / 86_400) + self.weather

    def generate_log(self, day_count):
        rows = []
        for _ in range(day_count * STEPS_PER_DAY):
            row = {"timestamp": format_time(self.clock), **self.values}
            self.advance_step(None)
            rows.append(row | {name: self.values[name] for name in ("setpoint", "reward")})
        return rows


def format_time(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))
