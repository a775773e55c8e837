"""The first-night benchmark of the learner."""
