"""Fast plants with short episodes."""

import numpy as np
from simulation import Array, Controller, Simulator


class Reactor(Simulator):
    """An exothermic stirred tank. Yield rises with temperature, and a runaway above 385 K ends the episode."""

    step_seconds, discount, episode_step_count = 30, 0.97, 80
    can_fail = True
    observation_limits = {
        "temperature": (280, 420),
        "concentration": (0, 2),
        "jacket": (270, 380),
        "feed_temperature": (290, 350),
        "feed_concentration": (0.5, 1.5),
    }
    action_limits = {"coolant": (280, 370), "feed": (0.2, 2)}
    average_rule = (332, 1.5, 0.9, 0, 0)
    poor_rule = (312, 0.3, 0.6, 0, 0)
    rule_deviations = (6, 0.6, 0.25, 0.01, 15)

    def reset_state(self) -> None:
        self.temperature, self.concentration = self.noise.draw_uniform(335, 365), self.noise.draw_uniform(0.2, 0.6)
        self.jacket, self.feed_temperature = self.noise.draw_uniform(320, 340), 320 + self.noise.draw_normal(4)
        self.feed_concentration = 1 + self.noise.draw_normal(0.08)

    def get_observation(self) -> list[Array]:
        measured = [self.temperature + self.noise.draw_normal(0.2), self.concentration + self.noise.draw_normal(0.005)]
        return [*measured, self.jacket, self.feed_temperature, self.feed_concentration]

    def apply_action(self, action: Array) -> Array:
        coolant, feed = action
        product = self.zeros
        for _ in range(3):
            rate = (1 + 0.2 * self.plant[0]) * np.exp(7000 * (1 / 350 - 1 / self.temperature))
            converted = self.concentration * (1 - np.exp(-0.05 * rate))
            inflow = 0.05 * feed * (self.feed_concentration - self.concentration)
            self.concentration = self.concentration + inflow - converted
            cooling = (1.5 + 0.25 * self.plant[1]) * (self.temperature - self.jacket)
            heat = 0.05 * (feed * (self.feed_temperature - self.temperature) - cooling) + 130 * converted
            self.temperature = np.minimum(self.temperature + heat, 420)
            self.jacket = self.jacket + (0.25 + 0.05 * self.plant[2]) * (coolant - self.jacket)
            product = product + converted
        self.feed_temperature = self.feed_temperature + 0.1 * (320 - self.feed_temperature) + self.noise.draw_normal(2)
        self.feed_concentration = 0.1 + 0.9 * self.feed_concentration + self.noise.draw_normal(0.035)
        self.has_failed = self.temperature > 385
        return np.asarray(20 * product - 1.1 * feed - 0.0002 * (350 - coolant) ** 2 - 20 * self.has_failed)

    @staticmethod
    def apply_rule(rule: Array, observation: Array) -> list[Array]:
        error = observation[0] - 355
        return [rule[0] - rule[1] * error - rule[4] * (observation[1] - 0.3), rule[2] + rule[3] * error]


class Mill(Simulator):
    """Six coupled actuators level a sheet's profile. Of 40 observations, 10 carry no information."""

    step_seconds, discount, episode_step_count = 5, 0.95, 100
    observation_limits = {
        f"{name}_{index}": (-20, 20)
        for name, count in [("thickness", 18), ("position", 6), ("load", 6), ("vibration", 10)]
        for index in range(count)
    }
    action_limits = {f"screw_{index}": (-3, 3) for index in range(6)}
    average_rule = (0.35, 0, 0.2, 0)
    poor_rule = (0.05, 0, 0, 0.7)
    rule_deviations = (0.3, 0.2, 0.2, 0.1)
    # Each screw presses on its own zone, and bends the roll away from its neighbours' zones.
    offsets = (np.arange(18)[:, None] - 1) / 3 - np.arange(6)
    response = np.exp(-((offsets / 0.7) ** 2)) - 0.35 * np.exp(-(((offsets - 1.3) / 0.7) ** 2))

    def draw_values(self, count: int, deviation: float) -> Array:
        return np.stack([self.noise.draw_normal(deviation) for _ in range(count)])

    def reset_state(self) -> None:
        self.position, self.load = self.draw_values(6, 0.3), self.draw_values(6, 1)
        self.profile, self.wear = self.draw_values(18, 0.3), self.draw_values(6, 0.4)

    def get_observation(self) -> list[Array]:
        return [*(self.profile + self.draw_values(18, 0.1)), *self.position, *self.load, *self.draw_values(10, 1)]

    def apply_action(self, action: Array) -> Array:
        movement = 0.5 * (action - self.position)
        self.position = self.position + movement
        force = (1 + 0.25 * self.plant[:6]) * 2 * np.tanh(self.position / 2)
        disturbance = np.repeat(0.7 * self.load + 0.4 * np.roll(self.load, 2, axis=0) + self.wear, 3, axis=0)
        self.profile = 0.6 * self.profile + 0.4 * (disturbance - self.response @ force)
        self.load = 0.95 * self.load + self.draw_values(6, 0.3)
        effort = 0.03 * (action**2).mean(axis=0) + 0.3 * (movement**2).mean(axis=0)
        return np.asarray(-(self.profile**2).mean(axis=0) - effort)

    @staticmethod
    def apply_rule(rule: Array, observation: Array) -> list[Array]:
        zones = observation[:18].reshape(6, 3, -1).mean(axis=1)
        return list(rule[0] * zones + rule[1] * observation[18:24] + rule[2] * observation[24:30] + rule[3])


class Tank(Simulator):
    """A pumped reservoir. Every reward is a cost, and an empty or overflowing tank ends the episode with a fine."""

    step_seconds, discount, episode_step_count = 1800, 0.99, 96
    can_fail = True
    observation_limits = {"level": (0, 6), "demand": (0, 200), "tariff": (0, 1), "hour": (0, 24)}
    action_limits = {"pump": (0, 150)}
    average_rule = (55, 20, 0.3, 0)
    poor_rule = (100, 30, 0, -80)
    rule_deviations = (10, 6, 0.3, 60)

    def reset_state(self) -> None:
        self.level, self.surge = self.noise.draw_uniform(1.5, 4), self.noise.draw_normal(8)

    def get_observation(self) -> list[Array]:
        hour, profile = self.get_hour(), 30 + 55 * self.compute_peak(7.5, 2) + 45 * self.compute_peak(19, 2.5)
        self.demand = np.maximum(profile * (1 + 0.15 * self.plant[0]) + self.surge, 0)
        self.tariff = np.where((hour < 6) | (hour >= 22), 0.1, np.where((hour >= 16) & (hour < 21), 0.35, 0.2))
        return [self.level + self.noise.draw_normal(0.02), self.demand, self.tariff, hour]

    def apply_action(self, action: Array) -> Array:
        head = 20 + 3 * self.plant[1] + self.level + 0.0012 * action[0] ** 2
        self.level = self.level + 0.5 * (action[0] - self.demand) / (70 + 12 * self.plant[2])
        self.surge = 0.85 * self.surge + self.noise.draw_normal(5)
        self.has_failed = (self.level < 0.3) | (self.level > 5.7)
        return np.asarray(-0.002 * self.tariff * head * action[0] - 150 * self.has_failed)

    @staticmethod
    def apply_rule(rule: Array, observation: Array) -> list[Array]:
        level, demand, tariff, _ = observation
        return [rule[0] + rule[1] * (3 - level) + rule[2] * (demand - 55) + rule[3] * (0.2 - tariff)]


class Crane(Simulator):
    """A trolley brings a swinging load to a target. A swing above 0.7 rad ends the episode."""

    step_seconds, discount, episode_step_count = 0.2, 0.98, 100
    can_fail = True
    observation_limits = {
        "distance": (-30, 30),
        "speed": (-10, 10),
        "angle": (-1.5, 1.5),
        "angular_speed": (-5, 5),
        "rope_length": (1, 8),
    }
    action_limits = {"force": (-2000, 2000)}
    average_rule = (130, 550, 0, 300)
    poor_rule = (60, 90, 0, 0)
    rule_deviations = (120, 200, 900, 400)

    def reset_state(self) -> None:
        self.distance, self.speed = self.noise.draw_uniform(-8, 8), self.noise.draw_normal(0.2)
        self.angle, self.angular_speed = self.noise.draw_normal(0.08), self.noise.draw_normal(0.1)
        self.rope_length = self.noise.draw_uniform(2, 6)

    def get_observation(self) -> list[Array]:
        return [self.distance, self.speed, self.angle, self.angular_speed, self.rope_length]

    def apply_action(self, action: Array) -> Array:
        gust = self.noise.draw_normal(0.05)
        for _ in range(4):
            acceleration = action[0] / (1000 + 200 * self.plant[0]) - (0.1 + 0.05 * self.plant[1]) * self.speed
            swing = (-9.81 * np.sin(self.angle) - acceleration * np.cos(self.angle)) / self.rope_length
            self.speed, self.angular_speed = (
                self.speed + 0.05 * acceleration,
                self.angular_speed + 0.05 * (swing + gust),
            )
            self.distance, self.angle = self.distance + 0.05 * self.speed, self.angle + 0.05 * self.angular_speed
        self.has_failed = np.abs(self.angle) > 0.7
        accuracy = np.exp(-np.abs(self.distance + self.rope_length * np.sin(self.angle)))
        return np.asarray(accuracy - 4 * self.angle**2 - 0.1 * (action[0] / 2000) ** 2 - 10 * self.has_failed)

    @staticmethod
    def apply_rule(rule: Array, observation: Array) -> list[Array]:
        distance, speed, angle, angular_speed, _ = observation
        return [-rule[0] * distance - rule[1] * speed + rule[2] * angle + rule[3] * angular_speed]


class Masses(Simulator):
    """Two masses, coupled by springs, are moved to targets by PID controllers whose integrals are not logged."""

    step_seconds, discount, episode_step_count = 0.2, 0.97, 100
    observation_limits = {f"{name}_{index}": (-8, 8) for name in ["position", "speed", "target"] for index in range(2)}
    action_limits = {"force_0": (-4, 4), "force_1": (-4, 4)}
    average_rule = (3, 0.25, 2.5)
    poor_rule = (1, 0.1, 0.8)
    rule_deviations = (3, 0.2, 1.5)

    def reset_state(self) -> None:
        self.position, self.target = (np.stack([self.noise.draw_uniform(-1, 1) for _ in range(2)]) for _ in range(2))
        self.speed = np.zeros_like(self.position)

    def get_observation(self) -> list[Array]:
        return [*self.position, *self.speed, *self.target]

    def apply_action(self, action: Array) -> Array:
        for _ in range(4):
            springs = (1 + 0.1 * self.plant[:2]) * self.position + 0.8 * (self.position - self.position[::-1])
            self.speed = self.speed + 0.05 * (action - springs - 0.2 * self.speed) / (1.5 + 0.15 * self.plant[2:4])
            self.position = self.position + 0.05 * self.speed
        return np.asarray(np.exp(-4 * np.linalg.norm(self.position - self.target, axis=0)))

    @staticmethod
    def apply_rule(rule: Array, observation: Array) -> list[Array]:
        return list(rule[0] * (observation[4:] - observation[:2]) - rule[2] * observation[2:4])

    @classmethod
    def create_rule_controller(cls, rule: Array) -> Controller:
        integral: Array = np.zeros(1)

        def compute_action(observation: Array) -> Array:
            nonlocal integral
            integral = integral + rule[1] * (observation[4:] - observation[:2])
            return np.asarray(np.stack(cls.apply_rule(rule, observation)) + integral)

        return compute_action
