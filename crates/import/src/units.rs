//! The units that plant historians use, and the ways in which files state them.

use std::collections::HashMap;
use std::sync::LazyLock;

use unicode_normalization::UnicodeNormalization;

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

const BTU_WATT_HOURS: f64 = 1_055.055_852_62 / 3600.0;
/// The longest text that can be a unit, which bounds the work on a long name.
const MAX_SYMBOL_BYTES: usize = 24;
/// Text in brackets or in a row of units that states no unit.
const REMARKS: [&str; 13] =
    ["", "-", "–", "n/a", "none", "avg", "average", "mean", "raw", "pv", "sp", "value", "interpolated"];

const UNITS: &[Unit] = &[
    (&["degC", "C", "Celsius"], "temperature", 1.0, 0.0),
    (&["degF", "F", "Fahrenheit"], "temperature", 5.0 / 9.0, -160.0 / 9.0),
    (&["K", "Kelvin"], "temperature", 1.0, -273.15),
    (&["delta_K", "delta_degC"], "temperature difference", 1.0, 0.0),
    (&["delta_degF"], "temperature difference", 5.0 / 9.0, 0.0),
    (&["Pa"], "pressure", 1.0, 0.0),
    (&["mbar", "hPa"], "pressure", 1e2, 0.0),
    (&["kPa"], "pressure", 1e3, 0.0),
    (&["bar", "barg"], "pressure", 1e5, 0.0),
    (&["MPa"], "pressure", 1e6, 0.0),
    (&["psi", "psig", "psid"], "pressure", 6894.757293168, 0.0),
    (&["mH2O", "mWS", "mVS"], "pressure", 9806.65, 0.0),
    (&["W", "watt", "watts"], "power", 1.0, 0.0),
    (&["kW", "kWth", "kWh/h", "kJ/s", "kilowatt", "kilowatts"], "power", 1e3, 0.0),
    (&["MW", "MWth", "MWh/h", "MJ/s", "megawatt", "megawatts"], "power", 1e6, 0.0),
    (&["GW"], "power", 1e9, 0.0),
    (&["MJ/h"], "power", 1e6 / 3600.0, 0.0),
    (&["Btu/h"], "power", BTU_WATT_HOURS, 0.0),
    (&["kBtu/h", "MBH"], "power", 1e3 * BTU_WATT_HOURS, 0.0),
    (&["MMBtu/h"], "power", 1e6 * BTU_WATT_HOURS, 0.0),
    (&["GJ/h"], "power", 1e9 / 3600.0, 0.0),
    (&["Gcal/h"], "power", 1.163e6, 0.0),
    (&["Wh"], "energy", 1.0, 0.0),
    (&["kWh"], "energy", 1e3, 0.0),
    (&["MWh"], "energy", 1e6, 0.0),
    (&["GWh"], "energy", 1e9, 0.0),
    (&["MMBtu"], "energy", 1e6 * BTU_WATT_HOURS, 0.0),
    (&["kJ"], "energy", 1e3 / 3600.0, 0.0),
    (&["MJ"], "energy", 1e6 / 3600.0, 0.0),
    (&["GJ"], "energy", 1e9 / 3600.0, 0.0),
    (&["Gcal"], "energy", 1.163e6, 0.0),
    (&["m3/h", "m3h", "cbm/h"], "volume flow", 1.0, 0.0),
    (&["m3/s"], "volume flow", 3600.0, 0.0),
    (&["l/s", "lps"], "volume flow", 3.6, 0.0),
    (&["l/min", "lpm"], "volume flow", 0.06, 0.0),
    (&["l/h"], "volume flow", 1e-3, 0.0),
    (&["gpm", "USgpm"], "volume flow", 0.227_124_707_04, 0.0),
    (&["m3"], "volume", 1.0, 0.0),
    (&["kg/s"], "mass flow", 1.0, 0.0),
    (&["kg/h"], "mass flow", 1.0 / 3600.0, 0.0),
    (&["t/h"], "mass flow", 1.0 / 3.6, 0.0),
    (&["m/s"], "speed", 1.0, 0.0),
    (&["km/h"], "speed", 1.0 / 3.6, 0.0),
    (&["mph"], "speed", 0.447_04, 0.0),
    (&["fraction"], "ratio", 1.0, 0.0),
    (&["%", "percent", "pct"], "ratio", 0.01, 0.0),
];

/// Removes the differences between spellings such as "m³/h", "M3_HR" and "m^3 per h", or "°C" and "deg. C".
fn normalize_symbol(symbol: &str) -> String {
    let symbol: String = symbol
        .replace(['º', '˚', '^', '.'], "")
        .nfkc()
        .filter(|&character| character != '°')
        .flat_map(char::to_lowercase)
        .collect();
    let symbol =
        ["degrees", "degree", "deg", "grad"].iter().fold(symbol.trim(), |rest, prefix| rest.trim_start_matches(prefix));
    let words = symbol.split([' ', '_', '/']).filter(|word| !["", "per"].contains(word));
    let words = words.map(|word| match word {
        "hr" | "hour" => "h",
        "sec" => "s",
        word => word,
    });
    words.collect::<Vec<_>>().join("/")
}

fn find_unit(symbol: &str) -> Option<&'static Unit> {
    static UNITS_BY_SYMBOL: LazyLock<HashMap<String, &Unit>> = LazyLock::new(|| {
        let symbols = UNITS.iter().flat_map(|unit| unit.0.iter().map(move |symbol| (symbol, unit)));
        symbols.flat_map(|(symbol, unit)| [(symbol.to_string(), unit), (normalize_symbol(symbol), unit)]).collect()
    });
    // Letter case is otherwise ignored, since tags are often all in one case.
    if symbol.len() > MAX_SYMBOL_BYTES || ["mW", "mWh", "mPa", "mJ"].contains(&symbol) {
        return None;
    }
    UNITS_BY_SYMBOL.get(symbol).or_else(|| UNITS_BY_SYMBOL.get(&normalize_symbol(symbol))).copied()
}

/// Returns the symbol that `word` spells without its slash, as `mjh` does. It may be any other abbreviation too.
fn find_unit_without_slash(word: &str) -> Option<&'static str> {
    let symbols = UNITS.iter().flat_map(|unit| unit.0).filter(|symbol| symbol.contains('/'));
    symbols.copied().find(|symbol| symbol.replace('/', "").eq_ignore_ascii_case(word))
}

/// Returns a symbol for each distinct conversion to `task_symbol`.
pub(crate) fn list_conversions(task_symbol: &str) -> Vec<(&'static str, Conversion)> {
    let mut conversions: Vec<(_, Conversion)> = Vec::new();
    for symbol in UNITS.iter().map(|unit| unit.0[0]) {
        let conversion = find_conversion(symbol, task_symbol).ok();
        let is_new = |conversion: &Conversion| conversions.iter().all(|(_, other)| other != conversion);
        conversions.extend(conversion.filter(is_new).map(|conversion| (symbol, conversion)));
    }
    conversions
}

pub fn is_known_unit(symbol: &str) -> bool {
    find_unit(symbol).is_some()
}

pub(crate) fn find_quantity(symbol: &str) -> Option<&'static str> {
    find_unit(symbol).map(|unit| unit.1)
}

/// Returns the unit of the difference between two values in `symbol`, whose conversion has no offset.
pub(crate) fn find_difference_unit(symbol: &str) -> &str {
    ["delta_K", "delta_degF"].into_iter().find(|difference| is_same_unit(symbol, difference)).unwrap_or(symbol)
}

pub fn is_same_unit(first: &str, second: &str) -> bool {
    find_conversion(first, second) == Ok(Conversion::IDENTITY)
}

pub(crate) fn find_conversion(site_symbol: &str, task_symbol: &str) -> Result<Conversion, String> {
    let (site_unit, task_unit) = match [site_symbol, task_symbol].map(find_unit) {
        [Some(site_unit), Some(task_unit)] => (site_unit, task_unit),
        [None, None] if normalize_symbol(site_symbol) == normalize_symbol(task_symbol) => {
            return Ok(Conversion::IDENTITY);
        }
        [site_unit, _] => {
            let symbol = if site_unit.is_none() { site_symbol } else { task_symbol };
            return Err(format!("the unit {symbol:?} is unknown; give scale and offset instead"));
        }
    };
    let (&(_, site_quantity, site_scale, site_offset), &(_, task_quantity, task_scale, task_offset)) =
        (site_unit, task_unit);
    let scale = site_scale / task_scale;
    match (site_quantity, task_quantity) {
        // Files write a difference of temperatures in the same symbols as a temperature.
        ("temperature", "temperature difference") => Ok(Conversion { scale, offset: 0.0 }),
        _ if site_quantity == task_quantity => {
            Ok(Conversion { scale, offset: (site_offset - task_offset) / task_scale })
        }
        _ => Err(format!("cannot convert {site_symbol} ({site_quantity}) to {task_symbol} ({task_quantity})")),
    }
}

/// Text in a file that gives the unit of a column or a value.
#[derive(Clone, Copy)]
pub(crate) struct StatedUnit<'a> {
    pub symbol: &'a str,
    /// False if the text may be an ordinary part of a name, like the letter in "Boiler_F".
    pub is_certain: bool,
}

fn is_remark(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit()) || REMARKS.iter().any(|remark| remark.eq_ignore_ascii_case(text))
}

fn is_separator(character: char) -> bool {
    character.is_whitespace() || "_/,.:;-".contains(character)
}

fn trim_brackets(cell: &str) -> &str {
    cell.strip_prefix(['[', '(', '{', '<'])
        .and_then(|rest| rest.strip_suffix([']', ')', '}', '>']))
        .unwrap_or(cell)
        .trim()
}

/// Returns true if `cell` marks its row as a row of units.
pub(crate) fn is_unit_cell(cell: &str) -> bool {
    StatedUnit::from_cell(cell).is_some_and(|unit| is_known_unit(unit.symbol))
}

/// Returns true for a short cell with a sign of a unit, such as `*F` or a degree sign in another encoding.
pub(crate) fn resembles_unit(cell: &str) -> bool {
    let has_sign = |unit: StatedUnit| {
        let symbol = unit.symbol;
        symbol.chars().count() <= 8
            && symbol.contains(char::is_alphabetic)
            && symbol.contains(['*', '?', '°', 'º', '˚', char::REPLACEMENT_CHARACTER])
            && !symbol.starts_with('#')
    };
    StatedUnit::from_cell(cell).is_some_and(has_sign)
}

/// Returns true if the text after a number is empty or a unit. The unit of a workbook's number format is in braces.
pub(crate) fn is_unit_suffix(suffix: &str) -> bool {
    suffix.is_empty() || suffix.starts_with('{') || is_unit_cell(suffix)
}

/// Splits "load_MW", "load / MW", "load in MW" or "outdoor°F" into the name and the longest suffix that `is_unit`.
fn split_suffix(name: &str, is_unit: impl Fn(&str) -> bool) -> Option<(&str, StatedUnit<'_>)> {
    let starts = name.char_indices().filter(|&(index, character)| {
        let is_boundary = character == '°' || character == '%' || name[..index].ends_with(is_separator);
        index > 0 && is_boundary && !is_separator(character) && name.len() - index <= MAX_SYMBOL_BYTES
    });
    let (base, symbol) = starts.map(|(index, _)| name.split_at(index)).find(|(_, symbol)| is_unit(symbol))?;
    let phrase_base = base.strip_suffix(" in ").or(base.strip_suffix("/ ")).or(base.strip_suffix(", "));
    let is_certain = symbol.len() > 1 || symbol == "%" || phrase_base.is_some();
    Some((phrase_base.unwrap_or(base).trim_end_matches(is_separator), StatedUnit { symbol, is_certain }))
}

/// Returns `name` without its trailing brackets or unit, if it has any.
pub(crate) fn strip_unit(name: &str) -> Option<&str> {
    let Some((base, _)) = name.strip_suffix([']', ')', '}']).and_then(|rest| rest.rsplit_once(['[', '(', '{'])) else {
        return split_suffix(name, is_known_unit).filter(|(_, unit)| unit.is_certain).map(|(base, _)| base);
    };
    // In "load [MW] (avg)", both brackets go. In "load (north) [MW]", the first is part of the name.
    let inner = base.trim_end().strip_suffix([']', ')']).and_then(|rest| rest.rsplit_once(['[', '(']));
    Some(inner.filter(|(_, text)| is_known_unit(text)).map_or(base, |(base, _)| base).trim_end())
}

impl<'a> StatedUnit<'a> {
    /// Reads a cell of a row or column of units, or the text after a number.
    pub fn from_cell(cell: &'a str) -> Option<Self> {
        let symbol = trim_brackets(cell).trim_start_matches("in ");
        (!is_remark(symbol)).then_some(Self { symbol, is_certain: true })
    }

    /// Reads a column name or a tag. `task_symbol` counts as a unit even if it is not a known one.
    pub fn from_name(name: &'a str, task_symbol: Option<&str>) -> Option<Self> {
        let is_unit =
            |symbol: &str| is_known_unit(symbol) || task_symbol.is_some_and(|task| is_same_unit(symbol, task));
        // Ignition starts a tag's path with its provider in brackets.
        let groups = name.trim_start_matches('[').split(['[', '(', '{']).skip(1);
        let bracketed = groups.filter_map(|group| Self::from_cell(group.split_once([']', ')', '}'])?.0));
        // M-Bus gateways write `quantity,unit,function,tariff`.
        let find_field = || {
            let mut fields = name.split([',', ';', '|']).skip(1).map(str::trim);
            fields.find(|field| is_known_unit(field)).map(|symbol| Self { symbol, is_certain: true })
        };
        let find_inner_word = || {
            let words: Vec<_> = name.split(|character| is_separator(character) || "[]()".contains(character)).collect();
            // One letter is more often a part of a tag, unless only a statistic follows it, as in "power_W_avg".
            let is_last = |index: usize| {
                words[index + 1..].iter().all(|word| is_remark(word) && !word.starts_with(char::is_numeric))
            };
            let is_unit_word =
                |&index: &usize| (words[index].len() > 1 || index > 0 && is_last(index)) && is_known_unit(words[index]);
            (0..words.len()).find(is_unit_word).map(|index| Self { symbol: words[index], is_certain: false })
        };
        let find_word_without_slash = || {
            let symbol = name.split(is_separator).skip(1).find_map(find_unit_without_slash)?;
            task_symbol.filter(|task| find_conversion(symbol, task).is_ok()).map(|_| Self { symbol, is_certain: false })
        };
        (bracketed.clone().find(|unit| is_unit(unit.symbol)))
            .or_else(find_field)
            .or_else(|| split_suffix(name, is_unit).map(|(_, unit)| unit))
            .or_else(|| bracketed.last().filter(|_| name.ends_with([']', ')', '}'])))
            .or_else(find_inner_word)
            .or_else(find_word_without_slash)
    }
}
