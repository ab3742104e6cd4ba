# Benching: a restart beside a dead node
