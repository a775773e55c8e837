//! What a cell's number format, such as `0.0 "MW"` or `hh:mm`, says about its value.

use crate::units::{StatedUnit, is_known_unit};

#[derive(Default)]
pub(super) struct NumberFormat {
    /// The unit beside the number, or other text with a letter after it.
    pub unit: Option<String>,
    /// The power of ten from the stored number to the one in `unit`.
    pub exponent: i32,
    pub has_date: bool,
    pub has_time: bool,
    pub hides_numbers: bool,
}

impl NumberFormat {
    /// Reads the first section of `code`, which is the one for positive numbers.
    pub fn parse_code(code: &str) -> Self {
        let hides_numbers = code.starts_with(";;");
        let code = code.replace("General", "0");
        let mut characters = code.chars().peekable();
        // The literal text before and after the first digit, and the unquoted letters.
        let (mut literals, mut letters) = ([String::new(), String::new()], String::new());
        let (mut exponent, mut has_digits) = (0, false);
        while let Some(character) = characters.next().filter(|&character| character != ';') {
            let literal = &mut literals[usize::from(has_digits)];
            match character {
                '"' => literal.extend(characters.by_ref().take_while(|&character| character != '"')),
                '\\' => literal.extend(characters.next()),
                // Padding.
                '_' | '*' => _ = characters.next(),
                // A color, a condition, elapsed time, or `[$symbol-locale]`.
                '[' => {
                    let text: String = characters.by_ref().take_while(|&character| character != ']').collect();
                    literal.extend(text.strip_prefix('$').and_then(|text| text.split('-').next()));
                }
                'E' | 'e' if characters.next_if(|sign| ['+', '-'].contains(sign)).is_some() => {}
                '%' => {
                    literal.push('%');
                    exponent += 2;
                }
                ',' if !matches!(characters.peek(), Some('0' | '#' | '?')) => exponent -= 3,
                '0' | '#' | '?' | '.' | ',' => has_digits = true,
                _ => {
                    literal.push(character);
                    letters.push(character.to_ascii_lowercase());
                }
            }
        }
        let [prefix, suffix] = literals.each_ref().map(|literal| {
            let text =
                literal.trim_matches(|character: char| character.is_whitespace() || "+-\u{2212}±:".contains(character));
            StatedUnit::from_cell(text).map(|unit| unit.symbol)
        });
        let known_unit = [suffix, prefix].into_iter().flatten().find(|symbol| is_known_unit(symbol));
        Self {
            unit: known_unit.or(suffix.filter(|text| text.contains(char::is_alphabetic))).map(String::from),
            exponent: if known_unit.is_some() { exponent } else { 0 },
            has_date: letters.contains(['d', 'y']),
            has_time: letters.contains(['h', 's', ':']),
            hides_numbers,
        }
    }
}
