"""The simulator interface, and episodes of many plants at once."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from typing import ClassVar, NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]
Flags = NDArray[np.bool_]
Controller = Callable[[Array], Array]

PLANT_PARAMETER_COUNT = 8
# Each purpose has its own plants and disturbances.
REFERENCE_SEED, HELD_OUT_SEED, TUNING_SEED, LOG_SEED = 1, 2, 1_000, 1_000_000


class Noise:
    """Random numbers for `plant_count` plants, repeated so that `repeat_count` controllers meet the same conditions."""

    def __init__(self, seed: int, plant_count: int, repeat_count: int = 1) -> None:
        self.generator = np.random.default_rng(seed)
        self.plant_count, self.repeat_count = plant_count, repeat_count

    def draw_normal(self, deviation: float) -> Array:
        return np.tile(self.generator.normal(0, deviation, self.plant_count), self.repeat_count)

    def draw_uniform(self, low: float, high: float) -> Array:
        return np.tile(self.generator.uniform(low, high, self.plant_count), self.repeat_count)

    def draw_plants(self) -> Array:
        return np.stack([self.draw_uniform(-1, 1) for _ in range(PLANT_PARAMETER_COUNT)])


class Simulator(ABC):
    """One episode of many plants. Every array is indexed [variable, plant]."""

    step_seconds: ClassVar[float]
    discount: ClassVar[float]
    episode_step_count: ClassVar[int]
    can_fail: ClassVar[bool] = False
    observation_limits: ClassVar[dict[str, tuple[float, float]]]
    action_limits: ClassVar[dict[str, tuple[float, float]]]
    # Parameters of `apply_rule` for an average and a poor operator. Those of a skilled one are optimised.
    average_rule: ClassVar[tuple[float, ...]]
    poor_rule: ClassVar[tuple[float, ...]]
    # The scale of the search for each rule parameter.
    rule_deviations: ClassVar[tuple[float, ...]]

    def __init__(self, plant: Array, noise: Noise) -> None:
        """`plant` holds the hidden parameters, from -1 to 1."""
        self.plant, self.noise, self.step_index = plant, noise, 0
        self.zeros = np.zeros(plant.shape[1])
        self.has_failed: Flags = self.zeros > 0
        self.reset_state()

    @abstractmethod
    def reset_state(self) -> None: ...

    @abstractmethod
    def get_observation(self) -> list[Array]: ...

    @abstractmethod
    def apply_action(self, action: Array) -> Array:
        """Advances one step and returns the reward. Setting `has_failed` ends a plant's episode."""

    @staticmethod
    @abstractmethod
    def apply_rule(rule: Array, observation: Array) -> list[Array]: ...

    @classmethod
    def create_rule_controller(cls, rule: Array) -> Controller:
        """Returns a controller for one episode."""
        return lambda observation: np.stack(cls.apply_rule(rule, observation))

    def get_hour(self) -> Array:
        return self.zeros + self.step_index * self.step_seconds / 3600 % 24

    def get_clock(self) -> list[Array]:
        angle = self.get_hour() * np.pi / 12
        return [np.sin(angle), np.cos(angle)]

    def compute_peak(self, hour: float, width_hours: float) -> Array:
        return np.exp(-0.5 * (((self.get_hour() - hour + 12) % 24 - 12) / width_hours) ** 2)


class Step(NamedTuple):
    observation: Array
    action: Array
    reward: Array
    is_terminal: Flags
    is_running: Flags


def get_bounds(limits: dict[str, tuple[float, float]]) -> tuple[Array, Array]:
    bounds = np.array(list(limits.values()), dtype=np.float64)
    return bounds[:, :1], bounds[:, 1:]


def run_episode(simulator: Simulator, controller: Controller) -> Iterator[Step]:
    observation_bounds, action_bounds = get_bounds(simulator.observation_limits), get_bounds(simulator.action_limits)
    is_running = ~simulator.has_failed
    for step_index in range(simulator.episode_step_count):
        simulator.step_index = step_index
        observation = np.stack(simulator.get_observation()).clip(*observation_bounds)
        action = controller(observation).clip(*action_bounds)
        reward = np.where(is_running, simulator.apply_action(action), 0.0)
        yield Step(observation, action, reward, simulator.has_failed, is_running)
        is_running = is_running & ~simulator.has_failed


def compute_returns(simulator_type: type[Simulator], controller: Controller, noise: Noise) -> Array:
    steps = run_episode(simulator_type(noise.draw_plants(), noise), controller)
    return sum((step.reward for step in steps), np.zeros(1))
