// Switches of the ablation experiments. X(name, fallback) is the environment variable X_name as a number.
#pragma once

#include <cstdlib>

inline double read_experiment_setting(const char* name, double fallback) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::atof(value) : fallback;
}

#define X(name, fallback)                                                      \
  ([] {                                                                        \
    static const double value = read_experiment_setting("X_" #name, fallback); \
    return value;                                                              \
  }())
