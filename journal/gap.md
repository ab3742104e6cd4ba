# The gap between writes
