//! The site learner and the ensemble merge.
