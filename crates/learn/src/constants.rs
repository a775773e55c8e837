//! The tuned numbers that are not settings or limits in `site/adaptation.rs`. Unless stated, a state is in a site's
//! standard deviations, and an action in standard deviations of the logged action at that state. The measurements are
//! in `journal/decisions/learner/learner-bias.md`, `journal/decisions/learner/robust-merge.md` and
//! `journal/decisions/learner/site-adaptation.md`.

// Training.

pub const BATCH_SIZE: usize = 128;
/// For every network of width 64 or less.
pub const LEARNING_RATE: f32 = 8e-3;
/// Adam starts without moments in each fit, so its first steps are shortened.
pub const WARMUP_STEP_COUNT: f32 = 16.0;
/// After a stop request the learning rate falls to zero over this many steps, so a site that is always late still learns.
pub const COOLDOWN_STEP_COUNT: f32 = 32.0;
/// A network that is fitted once gets a step for every two rows, within this range.
pub const PREPROCESSING_STEP_COUNTS: [usize; 2] = [300, 2000];
/// The hidden widths of the networks that no setting describes.
pub const SMALL_WIDTHS: [usize; 2] = [32, 32];
pub const MEDIUM_WIDTHS: [usize; 2] = [64, 64];
/// Errors beyond this many standard deviations count linearly. Large costs are rare, so a low limit would hide them.
pub const HUBER_LIMIT: f32 = 5.0;
/// The loss weight of a policy output that lies beyond the limit that is its target.
pub const SATURATED_OUTPUT_WEIGHT: f32 = 0.02;
/// The step size at the end of a run, relative to its start.
pub const FINAL_STEP_FACTOR: f32 = 0.1;
/// The same for the exploration noise and the critic's learning rate.
pub const FINAL_CRITIC_FACTOR: f32 = 0.5;

// Preprocessing.

/// The fraction of a large log's sample that is reserved for the newest rows.
pub const RECENT_ROW_FRACTION: f32 = 0.25;
/// Steps between an action and the changes that are tested for its effect.
pub const ROLE_TEST_DELAYS: [usize; 3] = [1, 4, 16];
/// An observation is controlled if unexpected actions explain more than this fraction of its changes.
pub const MIN_PARTIAL_R_SQUARED: f32 = 0.002;
/// The fraction of a predictable observation's variance, such as a clock's, that approximation errors can reach.
pub const APPROXIMATION_ERROR_FRACTION: f32 = 0.05;
/// An effect that only the sites above this quantile show counts with the following factor. A sensor may respond only near
/// a limit, where few operators run but a good policy does.
pub const RARE_EFFECT_QUANTILE: f32 = 0.85;
pub const RARE_EFFECT_FACTOR: f32 = 0.2;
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

/// Each controlled observation has a moving average at each of these rates. A rate of 1 gives its previous value, and
/// the lowest stands for slow hidden state, such as the temperature of a wall.
pub const OBSERVATION_AVERAGE_RATES: [f32; 3] = [1.0, 0.15, 0.025];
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
/// The dynamics model is pretrained once at each of these fractions of the learning rate,
pub const PRETRAINING_RATE_FACTORS: [f32; 2] = [1.0, 0.5];
/// and fine-tuned at this one,
pub const FINE_TUNING_RATE_FACTOR: f32 = 0.3;
/// each time for this multiple of `Settings::dynamics_step_count`.
pub const DYNAMICS_STEP_FACTOR: usize = 4;
/// That setting counts as at most one step for this many rows.
pub const MIN_ROWS_PER_STEP: usize = 16;
/// The rows after the pretraining period get this multiple of their share of a minibatch in addition.
pub const NEW_ROW_OVERSAMPLING: f32 = 2.0;
/// The weight of the reward's loss, relative to that of all other outcomes together.
pub const REWARD_LOSS_WEIGHT: f32 = 0.5;
/// The weight decay of a network that explains none of the reward's residuals. One that fits noise gets the sign of a
/// small effect wrong; see `journal/decisions/supervisor/closed-loop.md`.
pub const MAX_WEIGHT_DECAY: f32 = 1.3;
/// From this decay on, the differences between days are mostly noise, and are removed.
pub const MIN_DRIFT_WEIGHT_DECAY: f32 = 0.3;
/// The weight of the termination loss, whose positive examples are rare.
pub const TERMINAL_LOSS_WEIGHT: f32 = 3.0;
/// An outcome's loss is divided by its held-out error, whose square counts as at least this.
pub const MIN_OUTCOME_VARIANCE: f32 = 0.003;

// Rollouts and critics.

/// A site's networks see observations within this distance of its means.
pub const MAX_INPUT: f32 = 10.0;
/// After a run's first round, a rollout is spread over this many rounds,
pub const ROUNDS_PER_ROLLOUT: usize = 2;
/// and `Settings::critic_step_count` is divided by this.
pub const TRACKING_STEP_DIVISOR: usize = 2;
/// The fraction of rollouts that start with a segment. An episode's first states are rare, but decide its return.
pub const SEGMENT_START_FRACTION: f32 = 0.25;
pub const EXPLORATION_NOISE: f32 = 0.6;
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
pub const VALUE_LAMBDA: f32 = 0.97;
/// The same for the return's derivatives under the logged actions,
pub const DERIVATIVE_LAMBDA: f32 = 0.9;
/// and under a policy, whose value network has learned from earlier rounds.
pub const POLICY_LAMBDA: f32 = 0.85;
/// The least lambda of a policy's derivative for a storage level. A value network would need many rounds to carry it over hours.
pub const STORAGE_LAMBDA: f32 = 0.99;
/// State derivatives are clipped at this multiple of the last round's mean norm.
pub const MAX_DERIVATIVE_RATIO: f32 = 10.0;
pub const DISPERSION_LOSS_WEIGHT: f32 = 0.1;

// Fleet statistics and evaluation states.

/// The quantile over sites or rows that counts as typical. A quarter of faulty sites cannot move it, and neither can
/// half of the sites never varying an action.
pub const TYPICAL_QUANTILE: f32 = 0.7;
/// A column measures size if the typical deviation of its magnitude's logarithm from the sites' median exceeds this.
pub const MIN_SIZE_SPREAD: f32 = 0.45;
/// The fleet's range is at most half its width beyond what this fraction of the sites confirms.
pub const COVERAGE_TAIL_FRACTION: f32 = 0.05;
/// A column counts as a site's constant if its standard deviation is at most this fraction of its mean.
pub const MAX_CONSTANT_VARIATION: f32 = 0.005;
/// The fraction of evaluation states that come from the logs instead of the rollouts.
pub const LOGGED_STATE_FRACTION: f32 = 0.1;
/// The fraction of evaluation states whose controlled observations are perturbed.
pub const PERTURBED_STATE_FRACTION: f32 = 0.35;
/// They move by up to this many conditional standard deviations.
pub const MAX_PERTURBATION: f32 = 5.0;

// The ensemble.

/// An action's effect is identified if it varies by this fraction of the typical site's variation,
pub const MIN_RELATIVE_VARIATION: f32 = 0.3;
/// and by this fraction of its standard deviation over a whole log.
pub const MIN_ABSOLUTE_VARIATION: f32 = 0.03;
/// A site has no vote if its model's error in the states exceeds the typical site's by this factor.
pub const MAX_STATE_ERROR_RATIO: f32 = 20.0;
/// An effect below the reward's noise needs this fraction of the variation of the sites that clearly oppose it.
pub const MIN_NOISY_VARIATION: f32 = 0.5;
/// Effects above the noise lower the typical variation at most to this fraction, since a strong reaction can cause them too.
pub const MIN_CLEAR_VARIATION: f32 = 0.5;
/// The identifiability of an action that a site never varies.
pub const MIN_IDENTIFIABILITY: f32 = 1e-3;
/// State distances count from this quantile over the sites, so that a few false claims do not set the reference.
pub const NEAREST_SITE_QUANTILE: f32 = 0.03;
/// Added to state distances, since smaller differences between them are noise.
pub const STATE_DISTANCE_OFFSET: f32 = 0.5;
/// Added to a state distance for each observation that only one of the state and the site has.
pub const ABSENCE_DISTANCE: f32 = 1.0;
/// A site's weight falls with this power of its state distance.
pub const STATE_WEIGHT_EXPONENT: f32 = 2.5;
/// Among unlike plants, a site supports an action with this power of its state weight.
pub const SUPPORT_WEIGHT_EXPONENT: f32 = 4.0;
/// The state distance at which the fleet's support is halved.
pub const MAX_STATE_DISTANCE: f32 = 5.0;
/// At this state distance, the range around the logged actions to which an unsupported action returns is halved. Feedback
/// that extrapolates there can drive a plant ever further from the logs.
pub const RETURN_STATE_DISTANCE: f32 = 2.0;
/// How much the other actions' distances from the logged ones reduce the weight for one action.
pub const CROSS_ACTION_WEIGHT: f32 = 0.3;
/// The total weight from which an action is fully supported. A site at its own mean action has weight 1.
pub const FULL_SUPPORT_WEIGHT: f32 = 0.05;
/// The fraction of an absent site's support that counts for one more round.
pub const ABSENCE_DECAY_FACTOR: f32 = 0.9;
/// A site constant's squared difference adds to a state distance with this factor on its squared rank correlation.
pub const DESIGN_DISTANCE_FACTOR: f32 = 8.0;
/// Among n sites, a squared rank correlation of this divided by n counts as chance.
pub const CHANCE_CORRELATION_FACTOR: f32 = 5.0;
/// The error of one site's gradient, as a fraction of its dispersion on the rollouts.
pub const SITE_ERROR_FRACTION: f32 = 0.4;
/// A site disputes a step beyond all logs if its gradient opposes it by this multiple of its dispersion.
pub const MIN_DISPUTE_DISPERSIONS: f32 = 2.0;
/// An action that is disputed at over this fraction of the states keeps to the operators' range for the rest of the run.
pub const MAX_DISPUTE_RATE: f32 = 0.2;
/// If a quarter of the sites has over this fraction of the weight at an action, the others cannot confirm it.
pub const MAX_MINORITY_WEIGHT: f32 = 0.8;
/// A site explores an action widely if its variation exceeds the median site's by this factor.
pub const MAX_VARIATION_RATIO: f32 = 1.8;

// The policy.

/// In the first policy, the best operator outweighs the worst by the exponential of this.
pub const OPERATOR_PREFERENCE: f32 = 8.0;
/// The first policy is at most this far from the median operator.
pub const MAX_INITIAL_OFFSET: f32 = 4.0;

/// The number of candidates from single sites or groups of them that a check ranks.
pub const RANKED_POLICY_COUNT: usize = 6;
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
/// A relative network's input for a full storage. A uniformly distributed level then has variance 1.
pub const MAX_STORAGE_INPUT: f32 = 1.732;

// A site's own policy.

pub const ADAPTATION_ROUND_COUNT: usize = 12;
/// A new critic ignores delayed effects, so in this many of those rounds the policy only moves to its anchor.
pub const CRITIC_WARMUP_ROUND_COUNT: usize = 2;
/// Replaces [`GRADIENT_DAMPING`] for the typical gradient, most of which is stored energy and no lasting effect.
pub const OWN_TYPICAL_DAMPING: f32 = 0.05;
/// The derivatives' lambda. So few rounds cannot carry a tank's value through the value network.
pub const OWN_LAMBDA: f32 = 0.99;
/// At a plant that measures every constraint, the model is extrapolated linearly beyond this distance from the log,
pub const EXTRAPOLATION_RADIUS: f32 = 2.0;
/// and the policy is fitted with this noise on the controlled observations.
pub const SENSOR_NOISE: f32 = 1.0;
/// These two replace [`LOGGED_STATE_FRACTION`] and [`MAX_PERTURBATION`].
pub const OWN_LOGGED_STATE_FRACTION: f64 = 0.25;
pub const MAX_OWN_PERTURBATION: f32 = 2.0;

// Diagnosis.

/// A comparison between sites needs this many, and none has more than one part in this many of a median's weight.
pub const MIN_VOTER_COUNT: usize = 3;
/// A majority counts only by more than this fraction of the votes, so that a quarter of the sites cannot tip a tie.
pub const MIN_VOTE_MARGIN: f32 = 0.25;
/// A disturbance is an outlier at this many of the fleet's standard deviations from the fleet's mean.
pub const MAX_UNIT_DISTANCE: f32 = 4.0;
/// A wrong unit widens a column by this factor, at least. Fahrenheit gives 1.8.
pub const MIN_UNIT_SCALE_RATIO: f32 = 1.2;
/// Or it changes the column's mean by this factor, at least.
pub const MIN_UNIT_FACTOR: f32 = 4.0;
/// A lower action explains a raised observation only if its mean has moved by this many of its standard deviations.
pub const MIN_ACTION_SHIFT: f32 = 0.5;
/// Columns that share at least this factor show a plant of another size, and no wrong unit.
pub const MIN_SIZE_FACTOR: f32 = 2.8;
/// An upload is inconsistent if its gradients exceed the typical site's by this factor.
pub const MAX_GRADIENT_RATIO: f32 = 30.0;
/// That typical gradient counts as at least this, in reward scales, so a site that alone dithers is not inconsistent.
pub const MIN_TYPICAL_GRADIENT: f32 = 0.1;
/// Two sites share the actions within this many standard deviations of both means.
pub const SHARED_ACTION_RADIUS: f32 = 1.5;
/// The smallest relative change of a reward's gain that the dynamics model follows. Twice this is reported.
pub const MIN_REWARD_CHANGE: f32 = 0.12;
/// A site has no weight if its peers contradict it at this fraction of the states.
pub const MAX_CONTRADICTION_RATE: f32 = 0.45;
/// A gradient can be contradicted only if it has this fraction of the peers' magnitude.
pub const MIN_CONTRADICTION_RATIO: f32 = 0.5;
/// The number of consecutive periods of a log that each get their own gain of the reward.
pub const GAIN_PERIOD_COUNT: usize = 16;
/// The rate at which one row moves its period's gain.
pub const GAIN_LEARNING_RATE: f32 = 0.003;
