//! A plant's decisions, trials and measured savings.
