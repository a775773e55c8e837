//! Every tuned number that is not a setting. Unless stated, a state is in a site's standard deviations, and an action in
//! standard deviations of the logged action at that state. `journal/learner-bias.md` has the measurements.

// Training.

pub const BATCH_SIZE: usize = 128;
/// For every network of width 64 or less.
pub const LEARNING_RATE: f32 = 8e-3;
/// Adam starts without moments in each fit, so its first steps are shortened.
pub const WARMUP_STEP_COUNT: f32 = 16.0;
/// A network that is fitted once gets a step for every two rows, within this range.
pub const PREPROCESSING_STEP_COUNTS: [usize; 2] = [300, 2000];
/// The hidden widths of the networks that no setting describes.
pub const SMALL_WIDTHS: [usize; 2] = [32, 32];
pub const MEDIUM_WIDTHS: [usize; 2] = [64, 64];
/// Errors beyond this many standard deviations count linearly. Large costs are rare, so a low limit would hide them.
pub const HUBER_LIMIT: f32 = 5.0;
/// The loss weight of a policy output that lies beyond the limit that is its target.
pub const SATURATED_OUTPUT_WEIGHT: f32 = 0.02;
/// The step size and the dynamics model's learning rate at the end of a run, relative to its start.
pub const FINAL_STEP_FACTOR: f32 = 0.1;
/// The same for the exploration noise and the critic's learning rate.
pub const FINAL_CRITIC_FACTOR: f32 = 0.5;

// Preprocessing.

/// Steps between an action and the changes that are tested for its effect.
pub const ROLE_TEST_DELAYS: [usize; 3] = [1, 4, 16];
/// An observation is controlled if unexpected actions explain more than this fraction of its changes.
pub const MIN_PARTIAL_R_SQUARED: f32 = 0.002;
/// The fraction of a predictable observation's variance, such as a clock's, that approximation errors can reach.
pub const APPROXIMATION_ERROR_FRACTION: f32 = 0.05;
/// A regression describes its target if it explains this fraction of the variance.
pub const MIN_R_SQUARED: f32 = 0.75;
/// A logged extreme is a physical bound if this many rows hold exactly that value.
pub const MIN_BOUND_ROW_COUNT: usize = 10;
pub const CLONING_PASS_COUNT: usize = 12;
/// The logged actions are feedback if the observations' changes explain this fraction of their changes.
pub const MIN_FEEDBACK_R_SQUARED: f32 = 0.5;
/// Bounds the correlation between an operator's consecutive deviations from its rule.
pub const MAX_AUTOCORRELATION: f32 = 0.99;
/// The fraction of rewards at each end that does not count toward their scale.
pub const REWARD_TAIL_FRACTION: f32 = 0.05;
/// Widens each mixture component when measuring distances, so that a constant column does not make them infinite.
pub const MIXTURE_BANDWIDTH: f32 = 0.15;

// The dynamics model.

/// Each controlled observation has a moving average at each of these rates. A rate of 1 gives its previous value.
pub const OBSERVATION_AVERAGE_RATES: [f32; 2] = [1.0, 0.15];
/// Each average of an action smooths the one before it, so that their combinations can represent a transport delay.
pub const ACTION_AVERAGE_RATES: [f32; 6] = [0.5, 0.38, 0.28, 0.21, 0.16, 0.12];
/// Changes of the disturbances are weaker inputs than their levels by this factor.
pub const DISTURBANCE_CHANGE_DIVISOR: f32 = 3.0;
/// The time input is this power of a row's position in the log, which gives the newest rows the finest resolution.
pub const TIME_EXPONENT: f32 = 4.0;
pub const RIDGE_PENALTY: f32 = 1e-3;
/// Whitening amplifies no direction of the inputs more than one with this variance.
pub const MIN_WHITENED_VARIANCE: f32 = 0.02;
/// A log with fewer rows does not determine the weak directions, so that variance grows in proportion.
pub const SMALL_LOG_ROW_COUNT: f32 = 10_000.0;
/// The dynamics model gets this many rounds' steps before the first rollout.
pub const PRETRAINING_ROUND_COUNT: usize = 4;
/// A round has at most one gradient step for this many rows.
pub const MIN_ROWS_PER_STEP: usize = 16;
/// The weight of the reward's loss, relative to that of all other outcomes together.
pub const REWARD_LOSS_WEIGHT: f32 = 0.5;
/// The weight of the termination loss, whose positive examples are rare.
pub const TERMINAL_LOSS_WEIGHT: f32 = 3.0;
/// An outcome's loss is divided by its held-out error, whose square counts as at least this.
pub const MIN_OUTCOME_VARIANCE: f32 = 0.003;

// Rollouts and critics.

/// A site's networks see observations within this distance of its means.
pub const MAX_INPUT: f32 = 10.0;
/// The fraction of rollouts that start with a segment. An episode's first states are rare, but decide its return.
pub const SEGMENT_START_FRACTION: f32 = 0.25;
pub const EXPLORATION_NOISE: f32 = 0.3;
/// The correlation of consecutive exploration noise. Correlated noise moves slow states too.
pub const NOISE_CORRELATION: f32 = 0.95;
/// A step loses `weight * excess^2 / 2` for leaving the logged range. This is the weight in typical action gradients.
pub const RANGE_PENALTY: f32 = 30.0;
/// The penalty starts at most this fraction of the fleet's range before each end.
pub const MAX_PENALTY_MARGIN: f32 = 0.1;
/// The margin excludes at most this fraction of the site's own rows at each end.
pub const MAX_PENALIZED_ROW_FRACTION: f32 = 0.005;
/// A rollout ends this far outside the fleet's logged range.
pub const MAX_RANGE_EXCESS: f32 = 0.3;
/// The weight of a violated constraint, in the site's reward scale.
pub const CONSTRAINT_PENALTY: f32 = 30.0;
/// Its penalty starts this many standard deviations before the bound.
pub const CONSTRAINT_MARGIN: f32 = 0.3;
/// The weight of the rollout against the value network in each step of a return.
pub const VALUE_LAMBDA: f32 = 0.96;
/// The same for the return's derivatives.
pub const DERIVATIVE_LAMBDA: f32 = 0.9;
/// State derivatives are clipped at this multiple of the last round's mean norm.
pub const MAX_DERIVATIVE_RATIO: f32 = 10.0;
pub const DISPERSION_LOSS_WEIGHT: f32 = 0.1;
/// Noise on a critic's inputs. It keeps the critic smooth just outside the site's states.
pub const CRITIC_INPUT_NOISE: f32 = 0.05;

// Fleet statistics and evaluation states.

/// The quantile over sites or rows that counts as typical. A quarter of faulty sites cannot move it, and neither can
/// half of the sites never varying an action.
pub const TYPICAL_QUANTILE: f32 = 0.7;
/// A column measures size if the median absolute deviation of its magnitude's logarithm over the sites exceeds this.
pub const MIN_SIZE_SPREAD: f32 = 0.45;
/// The fleet's range is at most half its width beyond what this fraction of the sites confirms.
pub const COVERAGE_TAIL_FRACTION: f32 = 0.05;
/// A column counts as a site's constant if its standard deviation is at most this fraction of its mean.
pub const MAX_CONSTANT_VARIATION: f32 = 0.005;
/// The fraction of evaluation states that come from the logs instead of the rollouts.
pub const LOGGED_STATE_FRACTION: f32 = 0.1;
/// A site without weight supplies states as if it had this fraction of the mean weight.
pub const MIN_STATE_SUPPLY: f32 = 0.05;
/// The fraction of evaluation states whose controlled observations are perturbed.
pub const PERTURBED_STATE_FRACTION: f32 = 0.35;
/// They move by up to this multiple of the difference between two draws from one component.
pub const MAX_PERTURBATION: f32 = 5.0;

// The ensemble.

/// An action's effect is identified if it varies by this fraction of the typical site's variation,
pub const MIN_RELATIVE_VARIATION: f32 = 0.3;
/// and by this fraction of its standard deviation over a whole log.
pub const MIN_ABSOLUTE_VARIATION: f32 = 0.03;
/// State distances count from this quantile over the sites, so that a few false claims do not set the reference.
pub const NEAREST_SITE_QUANTILE: f32 = 0.03;
/// Added to state distances, since smaller differences between them are noise.
pub const STATE_DISTANCE_OFFSET: f32 = 0.5;
/// Added to a state distance for each observation that only one of the state and the site has.
pub const ABSENCE_DISTANCE: f32 = 1.0;
/// A site's weight falls with this power of its state distance.
pub const STATE_WEIGHT_EXPONENT: f32 = 2.5;
/// The state distance at which the fleet's support is halved.
pub const MAX_STATE_DISTANCE: f32 = 6.0;
/// The relative error of a gradient at that distance. All sites extrapolate alike, so no mean removes it.
pub const EXTRAPOLATION_ERROR: f32 = 1.0;
/// How much the other actions' distances from the logged ones reduce the weight for one action.
pub const CROSS_ACTION_WEIGHT: f32 = 0.3;
/// The total weight from which an action is fully supported. A site at its own mean action has weight 1.
pub const FULL_SUPPORT_WEIGHT: f32 = 0.05;
/// The fraction of an absent site's support that counts for one more round.
pub const ABSENCE_DECAY_FACTOR: f32 = 0.9;
/// A gradient counts as at most this many robust standard deviations from the median.
pub const OUTLIER_LIMIT: f32 = 5.0;
/// The error of one site's gradient, as a fraction of its dispersion on the rollouts.
pub const SITE_ERROR_FRACTION: f32 = 0.4;

// The policy.

/// In the first policy, the best operator outweighs the worst by the exponential of this.
pub const OPERATOR_PREFERENCE: f32 = 8.0;
/// The first policy is at most this far from the median operator.
pub const MAX_INITIAL_OFFSET: f32 = 4.0;
/// Operators are compared under this power of the state weights, since they lead a plant to different states.
pub const COMPARISON_WEIGHT_EXPONENT: f32 = 0.15;

/// The number of sites whose behavior cloning policies a check ranks.
pub const RANKED_POLICY_COUNT: usize = 6;
/// `Settings::step_size` suits a run of this many rounds. A shorter run starts with up to twice as long steps.
pub const USUAL_ROUND_COUNT: f32 = 40.0;
/// A step's damping includes this fraction of its own gradient and of the typical one, which bounds its length.
pub const GRADIENT_DAMPING: f32 = 0.2;
/// The learning rate of a policy update of step size 1, relative to [`LEARNING_RATE`].
pub const POLICY_LEARNING_RATE_FACTOR: f32 = 0.5;
/// The unit of a step is at least this fraction of the action's standard deviation in the fleet.
pub const MIN_ACTION_SCALE: f32 = 0.05;
/// An unsupported action returns to this distance from the logged ones, which leaves the policy room for feedback.
pub const SUPPORT_RADIUS: f32 = 2.5;
/// Added to that distance, in the action's typical standard deviation.
pub const SUPPORT_TOLERANCE: f32 = 2.0;
/// A step toward the logged actions is taken with at least this weight, whatever the support.
pub const MIN_RETURN_WEIGHT: f32 = 0.5;

// Diagnosis.

/// A comparison between sites needs this many.
pub const MIN_VOTER_COUNT: usize = 3;
/// A disturbance is an outlier at this many of the fleet's standard deviations from the fleet's mean.
pub const MAX_UNIT_DISTANCE: f32 = 4.0;
/// A wrong unit widens a column by this factor, at least. Fahrenheit gives 1.8.
pub const MIN_UNIT_SCALE_RATIO: f32 = 1.2;
/// Or it changes the column's mean by this factor, at least.
pub const MIN_UNIT_FACTOR: f32 = 4.0;
/// Columns that share at least this factor show a plant of another size, and no wrong unit.
pub const MIN_SIZE_FACTOR: f32 = 2.8;
/// An upload is inconsistent if its gradients exceed the typical site's by this factor.
pub const MAX_GRADIENT_RATIO: f32 = 30.0;
/// Two sites share the actions within this many standard deviations of both means.
pub const SHARED_ACTION_RADIUS: f32 = 1.5;
/// The smallest relative change of a reward's gain that is reported.
pub const MIN_REWARD_CHANGE: f32 = 0.12;
/// A site's effect is reversed if its peers contradict it at this fraction of the states plus twice the median site's,
pub const MIN_CONTRADICTION_RATE: f32 = 0.36;
/// or at this fraction.
pub const MAX_CONTRADICTION_RATE: f32 = 0.9;
/// The number of consecutive periods of a log that each get their own gain of the reward.
pub const GAIN_PERIOD_COUNT: usize = 16;
/// The rate at which one row moves its period's gain.
pub const GAIN_LEARNING_RATE: f32 = 0.003;
