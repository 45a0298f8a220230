// Flags that several commands share. The variables must outlive the parsing of the command line.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "cli/client/api_client.h"
#include "cli/export/run_directory.h"
#include "common/cluster_config.h"

namespace halograph {

// Unlike CLI::Range, it refuses NaN, and its message names the expected values.
CLI::Validator make_range_validator(double minimum, double maximum);

// --cluster, --token-file and --retry-timeout.
void add_client_flags(CLI::App& command, ClientOptions& options);

CLI::Option* add_workers_flag(CLI::App& command, int& worker_count);

// --output, --checkpoint and --overwrite.
void add_output_flags(CLI::App& command, ExportOptions& options);

// --model, --scores and --embeddings.
void add_result_flags(CLI::App& command, ResultSelection& selection);

void add_job_argument(CLI::App& command, std::string& job_id);

}  // namespace halograph
