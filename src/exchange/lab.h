#pragma once
#include <cstdlib>
inline double get_switch(const char* name, double fallback = 0) { const char* v = std::getenv(name); return v ? std::atof(v) : fallback; }
#define X(name, fallback) ([] { static const double value = get_switch("X_" #name, fallback); return value; }())
