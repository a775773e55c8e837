//! Conversion between the units that plant historians use.

/// Maps a site's value to the task's unit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Conversion {
    pub scale: f64,
    pub offset: f64,
}

impl Conversion {
    pub const IDENTITY: Self = Self { scale: 1.0, offset: 0.0 };

    #[inline]
    pub fn convert_value(&self, value: f64) -> f64 {
        value * self.scale + self.offset
    }

    pub fn invert_value(&self, value: f64) -> f64 {
        (value - self.offset) / self.scale
    }
}

/// Symbols, quantity, and the scale and offset to the quantity's first unit.
type Unit = (&'static [&'static str], &'static str, f64, f64);

const UNITS: &[Unit] = &[
    (&["degC", "°C", "C"], "temperature", 1.0, 0.0),
    (&["degF", "°F", "F"], "temperature", 5.0 / 9.0, -160.0 / 9.0),
    (&["K"], "temperature", 1.0, -273.15),
    (&["delta_K", "delta_degC"], "temperature difference", 1.0, 0.0),
    (&["delta_degF"], "temperature difference", 5.0 / 9.0, 0.0),
    (&["Pa"], "pressure", 1.0, 0.0),
    (&["hPa", "mbar"], "pressure", 1e2, 0.0),
    (&["kPa"], "pressure", 1e3, 0.0),
    (&["bar"], "pressure", 1e5, 0.0),
    (&["MPa"], "pressure", 1e6, 0.0),
    (&["psi"], "pressure", 6894.757293168, 0.0),
    (&["W"], "power", 1.0, 0.0),
    (&["kW"], "power", 1e3, 0.0),
    (&["MW", "MJ/s"], "power", 1e6, 0.0),
    (&["GJ/h"], "power", 1e9 / 3600.0, 0.0),
    (&["Gcal/h"], "power", 1.163e6, 0.0),
    (&["Wh"], "energy", 1.0, 0.0),
    (&["kWh"], "energy", 1e3, 0.0),
    (&["MWh"], "energy", 1e6, 0.0),
    (&["MJ"], "energy", 1e6 / 3600.0, 0.0),
    (&["GJ"], "energy", 1e9 / 3600.0, 0.0),
    (&["Gcal"], "energy", 1.163e6, 0.0),
    (&["m3/h", "m³/h"], "volume flow", 1.0, 0.0),
    (&["m3/s", "m³/s"], "volume flow", 3600.0, 0.0),
    (&["l/s", "L/s"], "volume flow", 3.6, 0.0),
    (&["l/min", "L/min"], "volume flow", 0.06, 0.0),
    (&["l/h", "L/h"], "volume flow", 1e-3, 0.0),
    (&["kg/s"], "mass flow", 1.0, 0.0),
    (&["kg/h"], "mass flow", 1.0 / 3600.0, 0.0),
    (&["t/h"], "mass flow", 1.0 / 3.6, 0.0),
    (&["m/s"], "speed", 1.0, 0.0),
    (&["km/h"], "speed", 1.0 / 3.6, 0.0),
    (&["fraction"], "ratio", 1.0, 0.0),
    (&["%", "percent"], "ratio", 0.01, 0.0),
];

fn find_unit(symbol: &str) -> Option<&'static Unit> {
    UNITS.iter().find(|(symbols, ..)| symbols.contains(&symbol))
}

pub(crate) fn find_conversion(site_symbol: &str, task_symbol: &str) -> Result<Conversion, String> {
    if site_symbol == task_symbol {
        return Ok(Conversion::IDENTITY);
    }
    let [site_unit, task_unit] = [site_symbol, task_symbol].map(|symbol| {
        find_unit(symbol).ok_or(format!("the unit {symbol:?} is unknown; give scale and offset instead"))
    });
    let (&(_, site_quantity, site_scale, site_offset), &(_, task_quantity, task_scale, task_offset)) =
        (site_unit?, task_unit?);
    if site_quantity != task_quantity {
        return Err(format!("cannot convert {site_symbol} ({site_quantity}) to {task_symbol} ({task_quantity})"));
    }
    Ok(Conversion { scale: site_scale / task_scale, offset: (site_offset - task_offset) / task_scale })
}

/// Returns true if both symbols are known units of one quantity, and they differ.
pub(crate) fn is_other_unit(symbol: &str, expected_symbol: &str) -> bool {
    find_conversion(symbol, expected_symbol).is_ok_and(|conversion| conversion != Conversion::IDENTITY)
}

/// Returns true if `symbol` is `expected_symbol` or another spelling of it; without an expectation, any known unit.
pub(crate) fn is_expected_unit(symbol: &str, expected_symbol: Option<&str>) -> bool {
    match expected_symbol {
        Some(expected_symbol) => find_conversion(symbol, expected_symbol) == Ok(Conversion::IDENTITY),
        None => find_unit(symbol).is_some(),
    }
}
