# Storage's regulators, each by itself
