"""An alliance of unlike plants with tanks, confounded logs and a metered avoidable cost."""
