// The part of a ModelSpec that a program determines.
#pragma once

#include <memory>
#include <vector>

#include "model/architecture.h"
#include "model/model_spec.h"

namespace halograph {

// Sets spec.program if the model runs as one. For a captured model, it also derives the settings through
// which the trainer sees any model: `layers` is one more than the number of cached exchange
// points, `hidden` is their largest width, and `dropout` is the largest probability.
void attach_program(ModelSpec& spec);

// Throws kInvalidArgument unless the program fits the dataset and the settings.
void validate_program_spec(const ModelSpec& spec);

// Whether the scores of a multilabel task are probabilities instead of logits.
bool has_probability_scores(const ModelSpec& spec);

// Also finite and increasing for a `probability` of 0, or of 1 and above.
float convert_to_logit(float probability);

// One sentence for each input of the dataset that the program does not read.
std::vector<std::string> describe_unused_inputs(const ModelSpec& spec);

// A job needs the module's own weights. The initial values of these serve only to time a step.
std::vector<TensorSpec> list_program_tensors(const ModelSpec& spec);

// Of any model: the number of scores that a job saves for each node or pair.
uint32_t get_score_width(const ModelSpec& spec);

// Of any model. It is 0 if the model has no embeddings.
uint32_t get_embedding_width(const ModelSpec& spec);

}  // namespace halograph
