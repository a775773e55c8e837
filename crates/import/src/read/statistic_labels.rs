//! The labels of the columns that an export writes under one name, such as `Min`, `Avg` and `Max`.

#[derive(Clone, Copy, PartialEq)]
enum Statistic {
    Minimum,
    Average,
    Maximum,
}

/// The starts of each statistic's words, in the languages of Europe and East Asia. A stem of two ASCII letters must be
/// the whole word.
const STEMS: [(Statistic, &str); 3] = [
    (
        Statistic::Minimum,
        "min mín lo low lägst lavest lægst pienin alin niedrig tiefst kleinst laagst najniż najmn nejniž nejmen najniž \
         legkisebb vähim mažiaus мин мін наим ελάχ 最小 最低 최소 최저",
    ),
    (
        Statistic::Average,
        "avg ave mean mittel mittl durchschn medel middel snitt gennemsn gjennomsn gns keski kesk gemid moy med méd \
         promed śred śr prům priem átlag povpr prosj prosek vidut vidēj ortalama сред серед μέσ 平均 평균",
    ),
    (
        Statistic::Maximum,
        "max máx maks massim hi high peak högst højest høyest størst störst suurin ylin höchst größt hoogst najwyż najwię \
         nejvy nejvě najvy legnagyobb suurim didžiaus макс наиб μέγ 最大 最高 최대 최고",
    ),
];

/// The first words of a label that says that its column has the reading itself.
const VALUE_WORDS: [&str; 13] = [
    "value", "actual", "pv", "ist", "istwert", "wert", "messwert", "værdi", "värde", "verdi", "arvo", "valeur", "valor",
];

/// Returns true if the first of the `labels` under one name is evidently the reading, or its average.
pub(super) fn is_reading_first(labels: &[&str]) -> bool {
    let (first, others) = (labels[0].to_lowercase(), &labels[1..]);
    let has_statistic = |statistic| others.iter().any(|label| Statistic::parse_label(label) == Some(statistic));
    // `min` is also a unit, so only a label of another kind shows that the row holds labels.
    let is_remark = |label: &&str| ["status", "quality", "unit", &first].contains(&label.to_lowercase().as_str());
    first.is_empty()
        || others.iter().all(is_remark)
        || match Statistic::parse_label(&first) {
            Some(statistic) => statistic == Statistic::Average,
            None if has_statistic(Statistic::Minimum) && has_statistic(Statistic::Maximum) => true,
            None => {
                crate::units::is_unit_cell(labels[0])
                    || VALUE_WORDS.contains(&first.split([' ', '[', '(']).next().unwrap_or_default())
            }
        }
}

impl Statistic {
    /// Reads the first word of `label` that names a statistic. A unit, as in `Value [min]` or `l/min`, names none,
    /// nor does an interval, as in `Minute average` or `15 min avg`.
    fn parse_label(label: &str) -> Option<Self> {
        let label = label.to_lowercase();
        let text = label.split(['[', '(']).find(|text| !text.is_empty())?;
        let words: Vec<_> = text.split([' ', '_', '-', '.']).filter(|word| !word.is_empty()).collect();
        // A final `min` may follow a sensor's number.
        let is_interval = |index: usize| match words[index] {
            "min" | "мин" => (1..words.len() - 1).contains(&index) && words[index - 1].parse::<u32>().is_ok(),
            word => word.starts_with("minu") || word.starts_with("мину"),
        };
        words.iter().enumerate().filter(|&(index, _)| !is_interval(index)).find_map(|(_, word)| {
            let is_match = |stem: &str| if stem.len() > 2 { word.starts_with(stem) } else { *word == stem };
            let has_stem = |(_, stems): &(Self, &str)| stems.split(' ').any(is_match);
            Some(STEMS.into_iter().find(has_stem)?.0)
        })
    }
}
