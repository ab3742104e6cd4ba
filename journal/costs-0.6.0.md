# What the fixes of 0.6.0 cost
