//! In-process comparison of learning methods.
