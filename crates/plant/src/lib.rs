//! The district heating simulator, its logging policies and its evaluation.
