//! Every tuned number that is not a setting.

#[macro_export]
macro_rules! k {
    ($name:ident, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f32> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("K_", stringify!($name))).map_or($default, |text| text.parse().unwrap())
        });
        *VALUE
    }};
}

/// A site's networks see observations within this many of its standard deviations.
pub const MAX_INPUT: f32 = 10.0;

// Diagnosis.

/// A comparison between sites needs this many.
pub const MIN_VOTER_COUNT: usize = 3;
/// A disturbance is an outlier at this many of the fleet's standard deviations from the fleet's mean.
pub const MAX_UNIT_DISTANCE: f32 = 4.0;
/// A wrong unit widens a column by this factor, at least. Fahrenheit gives 1.8.
pub const MIN_UNIT_SCALE_RATIO: f32 = 1.2;
/// Or it changes the column's mean by this factor, at least.
pub const MIN_UNIT_FACTOR: f32 = 4.0;
/// An upload is inconsistent if its gradients exceed the typical site's by this factor.
pub const MAX_GRADIENT_RATIO: f32 = 30.0;
/// Two sites share the actions within this many standard deviations of both means.
pub const SHARED_ACTION_RADIUS: f32 = 1.5;
/// The smallest relative change of a reward's gain that is reported.
pub const MIN_REWARD_CHANGE: f32 = 0.08;
