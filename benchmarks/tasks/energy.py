"""Slow plants that follow the weather and the clock."""

import numpy as np
from simulation import Array, Simulator

CLOCK_LIMITS = {"hour_sin": (-1.0, 1.0), "hour_cos": (-1.0, 1.0)}


class District(Simulator):
    """District heating with a transport delay of 1 to 3 hours, a demand cliff and total cost as the reward."""

    step_seconds, discount, episode_step_count = 600, 0.99, 432
    observation_limits = CLOCK_LIMITS | {
        "outdoor": (-40, 40),
        "demand": (0, 40),
        "consumer_supply": (40, 130),
        "return": (20, 90),
        "valve_opening": (0, 1),
        "previous_supply": (65, 125),
        "storage_level": (0, 1),
        "fuel_price": (0, 100),
    }
    action_limits = {"supply": (65, 125), "pressure": (1, 8), "charge": (-4, 4)}
    average_rule = (96, 1.3, 0, 4.5, 0, 0.3, 0)
    poor_rule = (114, 0.3, 0, 6.8, 0, 0, 0)
    rule_deviations = (5, 0.3, 8, 0.8, 1, 0.5, 1)

    def reset_state(self) -> None:
        self.climate = self.noise.draw_uniform(-9, 11) + 3 * self.plant[0]
        self.weather = self.noise.draw_normal(2)
        self.delay = np.round(12 + 5 * self.plant[1]).astype(int)
        self.consumer_supply = 93 - self.climate + self.noise.draw_normal(3)
        self.pipe = np.tile(self.consumer_supply + 3, (18, 1))
        self.previous_supply, self.return_temperature = self.consumer_supply + 3, self.zeros + 48
        self.valve, self.level = self.zeros + 0.6, self.noise.draw_uniform(0.2, 0.8)
        self.price_level = self.noise.draw_uniform(26, 34)

    def get_observation(self) -> list[Array]:
        self.outdoor = self.climate + self.weather + 6 * self.compute_peak(14, 4) - 3
        profile = 1 + 0.25 * self.compute_peak(7, 1.5) + 0.15 * self.compute_peak(19, 2)
        self.demand = (2 + 0.45 * np.maximum(17 - self.outdoor, 0)) * profile * (1 + 0.12 * self.plant[2])
        self.price = self.price_level * (0.85 + 0.4 * self.compute_peak(8, 2) + 0.5 * self.compute_peak(18, 2))
        sensors = [self.consumer_supply + self.noise.draw_normal(0.2), self.return_temperature, self.valve]
        return [*self.get_clock(), self.outdoor, self.demand, *sensors, self.previous_supply, self.level, self.price]

    def apply_action(self, action: Array) -> Array:
        supply, pressure, charge = action
        arriving = self.pipe[(self.step_index - self.delay) % 18, np.arange(len(supply))]
        self.pipe[self.step_index % 18] = supply
        self.consumer_supply = self.consumer_supply + 0.35 * (8 + 0.965 * (arriving - 8) - self.consumer_supply)
        self.return_temperature = 42 + 3 * self.plant[3] + 9 * self.valve - 0.15 * self.outdoor
        difference = np.maximum(self.consumer_supply - self.return_temperature, 5)
        required_flow = self.demand / (0.0042 * difference)
        max_flow = 44 * (1 + 0.1 * self.plant[4]) * np.sqrt(pressure)
        flow = np.minimum(required_flow, max_flow)
        self.valve = flow / max_flow
        unmet = self.demand * (1 - flow / required_flow + 0.03 * np.maximum(68 - self.consumer_supply, 0))
        level = (0.9995 * self.level + charge / 6 / 14).clip(0, 1)
        stored, self.level = (level - 0.9995 * self.level) * 6 * 14, level
        heat = 0.0042 * flow * (supply - self.return_temperature) + 0.012 * (supply - 8) * (1 + 0.3 * self.plant[5])
        heat = np.maximum(heat + stored + 0.02 * stored**2, 0)
        fuel = (heat + 0.5 * np.maximum(heat - 15, 0)) / (0.97 - 0.002 * (supply - 70))
        self.previous_supply = supply
        self.weather = 0.995 * self.weather + self.noise.draw_normal(0.25)
        return np.asarray(-(self.price * fuel + 0.075 * flow * pressure + 400 * unmet) / 6)

    @staticmethod
    def apply_rule(rule: Array, observation: Array) -> list[Array]:
        outdoor, valve, level, price = observation[[2, 6, 8, 9]]
        return [
            rule[0] - rule[1] * outdoor + rule[2] * (valve - 0.7),
            rule[3] + rule[4] * (valve - 0.7),
            rule[5] * (30 - price) / 4 + rule[6] * (0.5 - level),
        ]


class Building(Simulator):
    """An office with a comfort band while it is occupied, a hidden wall temperature and a peak tariff."""

    step_seconds, discount, episode_step_count = 900, 0.98, 192
    observation_limits = CLOCK_LIMITS | {
        "indoor": (0, 45),
        "outdoor": (-30, 40),
        "sun": (0, 1),
        "co2": (300, 5000),
        "is_occupied": (0, 1),
        "price": (0, 1),
        "firmware": (0, 10),
        "indoor_fahrenheit": (32, 113),
    }
    action_limits = {"heating": (0, 1), "ventilation": (0, 1)}
    average_rule = (22.3, 21, 0.25, 0.012, 0.6, 0.2, 0)
    poor_rule = (24, 24, 0.2, 0.015, 0.9, 0.8, 0)
    rule_deviations = (0.7, 1.2, 0.08, 0.005, 0.15, 0.1, 0.15)

    def reset_state(self) -> None:
        self.climate, self.clearness = self.noise.draw_uniform(-6, 12), self.noise.draw_uniform(0.1, 1)
        self.indoor = self.noise.draw_uniform(18, 22)
        self.wall, self.co2, self.radiator, self.weather = self.indoor - 0.5, self.zeros + 500, self.zeros, self.zeros

    def get_observation(self) -> list[Array]:
        hour = self.get_hour()
        self.outdoor = self.climate + self.weather + 5 * self.compute_peak(15, 4)
        self.sun, self.occupancy = self.clearness * self.compute_peak(12.5, 2.3), 1.0 * ((hour >= 8) & (hour < 18))
        self.price = np.where((hour >= 15) & (hour < 20), 0.4, np.where(hour < 6, 0.12, 0.2))
        indoor = self.indoor + self.noise.draw_normal(0.05)
        conditions = [self.outdoor, self.sun, self.co2, self.occupancy, self.price]
        return [*self.get_clock(), indoor, *conditions, self.zeros + 3, 1.8 * indoor + 32]

    def apply_action(self, action: Array) -> Array:
        heating, ventilation = action
        power = 16 * (1 + 0.15 * self.plant[0]) * heating
        self.radiator = self.radiator + 0.6 * (power - self.radiator)
        loss = (0.16 * (1 + 0.3 * self.plant[1]) + 0.17 * ventilation) * (self.indoor - self.outdoor)
        exchange, gain = 1.2 * (self.indoor - self.wall), 1.2 * self.occupancy + 2.5 * self.sun
        self.indoor = self.indoor + 0.25 * (self.radiator + gain - loss - exchange) / (2.5 + 0.6 * self.plant[2])
        self.wall = self.wall + 0.25 * exchange / (16 + 4 * self.plant[3])
        source = 130 * (1 + 0.2 * self.plant[4]) * self.occupancy
        self.co2 = self.co2 + source - (0.02 + 0.45 * ventilation) * (self.co2 - 420)
        self.weather = 0.98 * self.weather + self.noise.draw_normal(0.25)
        violation = np.maximum(21 - self.indoor, 0) + np.maximum(self.indoor - 24, 0)
        discomfort = self.occupancy * (0.6 * violation + 0.002 * np.maximum(self.co2 - 1000, 0))
        return np.asarray(-0.25 * self.price * (power + 2 * ventilation**3) - discomfort)

    @staticmethod
    def apply_rule(rule: Array, observation: Array) -> list[Array]:
        indoor, outdoor, co2, is_occupied = observation[[2, 3, 5, 6]]
        setpoint = np.where(is_occupied, rule[0], rule[1])
        return [
            rule[2] * (setpoint - indoor) + rule[3] * (20 - outdoor),
            np.where(is_occupied, rule[4], rule[5]) + rule[6] * (co2 - 900) / 400,
        ]


class Battery(Simulator):
    """Price arbitrage with wear. The score is a profit, and an idle battery scores zero."""

    step_seconds, discount, episode_step_count = 3600, 0.98, 168
    observation_limits = CLOCK_LIMITS | {"price": (-100, 500), "mean_price": (0, 200), "charge_level": (0, 1)}
    action_limits = {"power": (-1, 1)}
    average_rule = (0.012, 0, 0.6, 0)
    poor_rule = (0, 0, 0.3, 0.5)
    rule_deviations = (0.015, 0.2, 0.4, 0.2)

    def reset_state(self) -> None:
        self.mean_price, self.shock = self.noise.draw_uniform(45, 80), self.noise.draw_normal(10)
        self.level = self.noise.draw_uniform(0.1, 0.6)

    def get_observation(self) -> list[Array]:
        peaks = 0.45 * self.compute_peak(8, 1.5) + 0.9 * self.compute_peak(19, 1.8)
        profile = 0.85 + peaks - (0.35 + 0.1 * self.plant[0]) * self.compute_peak(13, 2)
        self.price = self.mean_price * profile + self.shock
        return [*self.get_clock(), self.price, self.mean_price, self.level]

    def apply_action(self, action: Array) -> Array:
        capacity, efficiency = 3.5 + self.plant[1], 0.94 + 0.02 * self.plant[2]
        level = (self.level + action[0] / capacity).clip(0, 1)
        energy, self.level = (level - self.level) * capacity, level
        self.shock = 0.85 * self.shock + self.noise.draw_normal(5)
        purchase = np.where(energy > 0, energy / efficiency, energy * efficiency)
        return np.asarray(-self.price * purchase - 2 * np.abs(energy) - (4 + self.plant[3]) * energy**2)

    @staticmethod
    def apply_rule(rule: Array, observation: Array) -> list[Array]:
        _, hour_cos, price, mean_price, level = observation
        return [rule[0] * (mean_price - price) + rule[1] + rule[2] * (0.5 - level) + rule[3] * hour_cos]


class Greenhouse(Simulator):
    """Crop growth against heating and carbon dioxide costs, with a humidity limit."""

    step_seconds, discount, episode_step_count = 900, 0.97, 192
    observation_limits = CLOCK_LIMITS | {
        "air": (-10, 60),
        "outdoor": (-20, 40),
        "light": (0, 1000),
        "co2": (100, 3000),
        "humidity": (0, 120),
    }
    action_limits = {"boiler": (0, 150), "window": (0, 100), "dosing": (0, 20)}
    average_rule = (19, 2, 10, 22, 0.8, 4, 3, 4)
    poor_rule = (24, 0, 9, 45, 0, 12, 0, 2)
    rule_deviations = (2, 2, 3, 6, 0.4, 2, 4, 1.5)

    def reset_state(self) -> None:
        self.climate, self.clearness = self.noise.draw_uniform(2, 15), self.noise.draw_uniform(0.3, 0.9)
        self.air, self.co2, self.humidity = self.noise.draw_uniform(14, 20), self.zeros + 500, self.zeros + 75
        self.cloud, self.pipe_heat = self.zeros, self.zeros + 30

    def get_observation(self) -> list[Array]:
        self.outdoor = self.climate + 7 * self.compute_peak(14, 4)
        self.light = 800 * (self.clearness + self.cloud).clip(0.1, 1) * self.compute_peak(12, 2.8)
        air, co2 = self.air + self.noise.draw_normal(0.1), self.co2 + self.noise.draw_normal(8)
        return [*self.get_clock(), air, self.outdoor, self.light, co2, self.humidity]

    def apply_action(self, action: Array) -> Array:
        boiler, window, dosing = action
        exchange = 0.03 + 0.01 * self.plant[0] + 0.004 * window
        photosynthesis = self.light / (self.light + 300) * self.co2 / (self.co2 + 400)
        growth = photosynthesis * np.exp(-(((self.air - 24 - self.plant[1]) / 9) ** 2))
        self.pipe_heat = self.pipe_heat + 0.4 * (boiler - self.pipe_heat)
        loss = (4 + 0.8 * self.plant[2] + 25 * exchange) * (self.air - self.outdoor)
        self.air = self.air + (self.pipe_heat + 0.25 * self.light - loss) / (50 + 10 * self.plant[3])
        self.co2 = np.maximum(self.co2 + 7 * dosing - exchange * (self.co2 - 410) - 70 * growth, 100)
        self.humidity = self.humidity + 2 + 0.004 * self.light - exchange * (self.humidity - 55) - 0.01 * boiler
        self.humidity = np.minimum(self.humidity, 100)
        self.cloud = 0.9 * self.cloud + self.noise.draw_normal(0.05)
        damage = 0.02 * np.maximum(self.humidity - 85, 0) + 0.05 * np.maximum(14 - self.air, 0)
        return np.asarray(4 * growth - 0.002 * boiler - 0.015 * dosing - damage)

    @staticmethod
    def apply_rule(rule: Array, observation: Array) -> list[Array]:
        air, _, light, _, humidity = observation[2:]
        return [
            rule[2] * (rule[0] + rule[1] * light / 400 - air) + 30,
            rule[3] + rule[4] * (humidity - 80) + rule[7] * np.maximum(air - 25, 0),
            rule[5] + rule[6] * light / 400,
        ]
