# A simulation with costs
