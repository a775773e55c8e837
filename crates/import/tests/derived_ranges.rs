//! Derived values at a bound of their range, and far beyond their usual one.

use pessimist_import::{PlantConfig, import_log};
use pessimist_task::{Log, Task};

fn import_rows(columns: &str, get_level: impl Fn(usize) -> f64) -> Log {
    let text = format!(
        "name = 'tank'\nstep_seconds = 300\ndiscount = 0.9\nactions = [{{ name = 'inflow', min = 0, max = 100 }}]\n{columns}"
    );
    let format_row = |step: usize| {
        format!("{},{},{},-{}\n", 1_700_000_100 + 300 * step, get_level(step), 50 + step % 11, 1 + step % 5)
    };
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("log.csv");
    std::fs::write(&path, format!("timestamp,level,inflow,reward\n{}", String::from_iter((0..900).map(format_row))))
        .unwrap();
    let plant: PlantConfig = toml::from_str("format.keep_suspect_values = true").unwrap();
    import_log(&Task::parse_toml(&text).unwrap(), &[path], &plant).unwrap().0
}

#[test]
fn square_root_of_a_difference_that_is_zero_keeps_its_row() {
    let columns = "observations = [
        { name = 'level', min = 0, max = 1000 },
        { name = 'head', min = 0, max = 600, expression = 'level - 400.3' },
        { name = 'overflow', min = 0, max = 600, expression = 'sqrt(head)' },
    ]";
    assert_eq!(import_rows(columns, |step| [400.3, 410.0, 425.0][step % 3]).count_transitions(), 899);
}

#[test]
fn mean_of_a_product_copies_no_single_row() {
    let columns = "inputs = [
        { name = 'level', min = 0, max = 1 },
        { name = 'product', min = 0, max = 100, expression = 'level * lag(inflow, 1)' },
    ]
    observations = [{ name = 'average', min = 0, max = 100, expression = 'mean(product, 100)' }]";
    let find_maximum = |rows: std::ops::Range<usize>| {
        import_rows(columns, |step| f64::from(rows.contains(&step))).observations.into_iter().fold(0.0, f32::max)
    };
    assert_eq!(find_maximum(400..401), 0.0);
    assert!((find_maximum(400..433) - 0.33 * 55.0).abs() < 1e-4);
}
