"""TD3+BC in jitted JAX: the update of crates/nn/examples/benchmark/td3_bc.rs. Prints one JSON line."""

import argparse
import itertools
import json
import time
from typing import NamedTuple

import jax
import jax.numpy as jnp

OBSERVATION_COUNT = 20
ACTION_COUNT = 2
INPUT_WIDTH = OBSERVATION_COUNT + ACTION_COUNT
BATCH_SIZE = 256
TRANSITION_COUNT = 150_000
# One compiled call runs this many step pairs, so that Python's dispatch time is negligible.
PAIRS_PER_CALL = 25

Layers = list[tuple[jax.Array, jax.Array]]


class Network(NamedTuple):
    online: Layers
    target: Layers
    first_moments: Layers
    second_moments: Layers
    step_count: jax.Array


State = tuple[Network, list[Network]]


def create_network(seed: int, widths: list[int]) -> Network:
    layers = []
    for index, (input_width, output_width) in enumerate(itertools.pairwise(widths)):
        key, bound = jax.random.key(100 * seed + index), input_width**-0.5
        values = jax.random.uniform(key, (input_width + 1, output_width), minval=-bound, maxval=bound)
        layers.append((values[1:], values[0]))
    zeros = jax.tree.map(jnp.zeros_like, layers)
    return Network(layers, layers, zeros, zeros, jnp.zeros(()))


def predict_output(layers: Layers, values: jax.Array) -> jax.Array:
    for index, (weights, biases) in enumerate(layers):
        values = (jax.nn.relu(values) if index else values) @ weights + biases
    return values


def apply_gradient(network: Network, gradient: Layers) -> Network:
    step_count = network.step_count + 1
    correction = jnp.sqrt(1 - 0.999**step_count)
    step_size = 3e-4 * correction / (1 - 0.9**step_count)
    first = jax.tree.map(lambda old, new: 0.9 * old + 0.1 * new, network.first_moments, gradient)
    second = jax.tree.map(lambda old, new: 0.999 * old + 0.001 * new * new, network.second_moments, gradient)
    online = jax.tree.map(
        lambda value, mean, variance: value - step_size * mean / (jnp.sqrt(variance) + 1e-8 * correction),
        network.online,
        first,
        second,
    )
    return Network(online, network.target, first, second, step_count)


def blend_target(network: Network) -> Network:
    target = jax.tree.map(lambda old, new: old + 0.005 * (new - old), network.target, network.online)
    return network._replace(target=target)


def update_critics(state: State, log: jax.Array, key: jax.Array) -> tuple[State, jax.Array, jax.Array]:
    """Return the new state, the batch of critic inputs and the critic loss."""
    actor, critics = state
    index_key, noise_key = jax.random.split(key)
    indices = jax.random.randint(index_key, (BATCH_SIZE,), 0, TRANSITION_COUNT)
    rows, next_observations = log[indices], log[indices + 1, :OBSERVATION_COUNT]
    inputs, rewards = rows[:, :INPUT_WIDTH], rows[:, INPUT_WIDTH:]
    noise = jnp.clip(0.2 * jax.random.normal(noise_key, (BATCH_SIZE, ACTION_COUNT)), -0.5, 0.5)
    next_actions = jnp.clip(jnp.tanh(predict_output(actor.target, next_observations)) + noise, -1, 1)
    next_inputs = jnp.hstack([next_observations, next_actions])
    targets = rewards + 0.99 * jnp.minimum(*(predict_output(critic.target, next_inputs) for critic in critics))
    differentiate = jax.value_and_grad(lambda layers: jnp.mean((predict_output(layers, inputs) - targets) ** 2))
    losses, gradients = zip(*(differentiate(critic.online) for critic in critics), strict=True)
    return (actor, list(map(apply_gradient, critics, gradients))), inputs, losses[0] + losses[1]


def compute_actor_loss(actor: Layers, critic: Layers, inputs: jax.Array) -> jax.Array:
    observations = inputs[:, :OBSERVATION_COUNT]
    actions = jnp.tanh(predict_output(actor, observations))
    values = predict_output(critic, jnp.hstack([observations, actions]))
    value_term = 2.5 * values.sum() / jax.lax.stop_gradient(jnp.abs(values).sum())
    return jnp.mean((actions - inputs[:, OBSERVATION_COUNT:]) ** 2) - value_term


def run_steps(state: State, log: jax.Array, seed: int) -> tuple[State, jax.Array]:
    def run_step_pair(state: State, keys: jax.Array) -> tuple[State, jax.Array]:
        state, _, _ = update_critics(state, log, keys[0])
        (actor, critics), inputs, loss = update_critics(state, log, keys[1])
        actor = apply_gradient(actor, jax.grad(compute_actor_loss)(actor.online, critics[0].online, inputs))
        return (blend_target(actor), list(map(blend_target, critics))), loss

    state, losses = jax.lax.scan(run_step_pair, state, jax.random.split(jax.random.key(seed), (PAIRS_PER_CALL, 2)))
    return state, losses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--widths", default="64,64", help="widths of the hidden layers")
    parser.add_argument("--seconds", type=float, default=2.0)
    arguments = parser.parse_args()
    widths = [int(width) for width in arguments.widths.split(",")]
    log = jax.random.normal(jax.random.key(0), (TRANSITION_COUNT + 1, INPUT_WIDTH + 1))
    actions = jax.random.uniform(jax.random.key(1), (TRANSITION_COUNT + 1, ACTION_COUNT), minval=-1)
    log = log.at[:, OBSERVATION_COUNT:INPUT_WIDTH].set(actions)
    actor = create_network(1, [OBSERVATION_COUNT, *widths, ACTION_COUNT])
    critics = [create_network(seed, [INPUT_WIDTH, *widths, 1]) for seed in (2, 3)]

    run_compiled = jax.jit(run_steps)
    state, losses = run_compiled((actor, critics), log, 0)
    losses.block_until_ready()
    start, step_count = time.perf_counter(), 0
    while time.perf_counter() - start < arguments.seconds:
        step_count += 2 * PAIRS_PER_CALL
        state, losses = run_compiled(state, log, step_count)
        losses.block_until_ready()
    rate = step_count / (time.perf_counter() - start)
    print(json.dumps({"steps_per_second": round(rate), "critic_loss": float(losses[-1])}))


if __name__ == "__main__":
    main()
