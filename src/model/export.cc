#include "model/export.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "common/json_parser.h"
#include "model/architecture.h"
#include "model/forecast_spec.h"
#include "model/pair_spec.h"
#include "model/typed_layers.h"
#include "program/compiler.h"

namespace halograph {
namespace {

using nlohmann::json;

constexpr std::string_view kMetadataKey = "__metadata__";
constexpr const char* kInputDescriptionKey = "halograph_input";
constexpr const char* kArchitectureKey = "halograph_architecture";
constexpr const char* kModelDescriptionKey = "halograph_model";
constexpr size_t kHeaderAlignment = 8;
constexpr size_t kMaxHeaderBytes = size_t{1} << 20;
// The header, a tensor, its shape and the shape's numbers.

template <typename... Arguments>
[[noreturn]] void refuse_file(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw_error(ErrorCode::kInvalidArgument, "the safetensors file {}",
              fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Removes the header from `file`.
json read_header(ByteView& file) {
  if (file.size() < sizeof(uint64_t)) {
    refuse_file("has {} bytes, too few for a header", file.size());
  }
  ByteReader reader(file, "the safetensors file");
  const auto header_size = reader.read_value<uint64_t>();
  const size_t max_header_size = std::min(reader.get_remaining_size(), kMaxHeaderBytes);
  if (header_size > max_header_size) {
    refuse_file("declares a header of {} bytes, expected at most {}; it is truncated or has another format",
                header_size, max_header_size);
  }
  json header = parse_json(reader.read_bytes(header_size), "the header of the safetensors file");
  if (!header.is_object()) {
    refuse_file("has a header that is not a JSON object");
  }
  file.remove_prefix(sizeof(uint64_t) + header_size);
  return header;
}

struct BFloat16 {
  uint16_t bits;

  explicit operator float() const { return std::bit_cast<float>(uint32_t{bits} << 16); }
};

struct ElementType {
  std::string_view name;
  size_t byte_count;
  void (*convert_values)(ByteView data, std::span<float> values);
};

template <typename Element>
constexpr ElementType make_element_type(std::string_view name) {
  return {name, sizeof(Element), [](ByteView data, std::span<float> values) {
            for (size_t index = 0; index < values.size(); ++index) {
              Element element{};
              std::memcpy(&element, &data[index * sizeof(Element)], sizeof(Element));
              values[index] = static_cast<float>(element);
            }
          }};
}

constexpr std::array kElementTypes = {make_element_type<float>("F32"), make_element_type<_Float16>("F16"),
                                      make_element_type<BFloat16>("BF16"), make_element_type<double>("F64"),
                                      // That of num_batches_tracked in a batch normalization.
                                      make_element_type<int64_t>("I64")};

// Returns the offset and byte count of the tensor in `data`.
std::pair<uint64_t, uint64_t> read_tensor(json entry, const TensorLayout& layout, ByteView data,
                                          std::span<float> values) {
  if (!entry.is_object() || entry["shape"] != json(layout.shape)) {
    refuse_file(
        "describes '{}' as {}, expected shape [{}]; if only the outputs differ, pass --new-output-layer",
        layout.key, entry.dump(), fmt::join(layout.shape, ","));
  }
  const auto* type = std::ranges::find_if(
      kElementTypes, [&](const ElementType& candidate) { return entry["dtype"] == json(candidate.name); });
  if (type == kElementTypes.end()) {
    refuse_file("has dtype {} for '{}', expected F32, F16, BF16, F64 or I64", entry["dtype"].dump(),
                layout.key);
  }
  const uint64_t byte_count = values.size() * type->byte_count;
  const json& offsets = entry["data_offsets"];
  const bool has_begin = offsets.is_array() && !offsets.empty() && offsets[0].is_number_unsigned();
  const uint64_t begin = has_begin ? offsets[0].get<uint64_t>() : 0;
  if (begin > data.size() || byte_count > data.size() - begin || offsets != json{begin, begin + byte_count}) {
    refuse_file("has data_offsets {} for '{}', expected {} bytes within the {} bytes of data", offsets.dump(),
                layout.key, byte_count, data.size());
  }
  type->convert_values(data.substr(begin), values);
  if (!std::ranges::all_of(values, [](float value) { return std::isfinite(value); })) {
    refuse_file("has a value in '{}' that is not finite in F32", layout.key);
  }
  return {begin, byte_count};
}

// The format allows no overlap and no byte outside a tensor. `ranges` holds each offset and byte count.
void require_exact_coverage(std::vector<std::pair<uint64_t, uint64_t>> ranges, uint64_t data_size) {
  std::ranges::sort(ranges);
  ranges.emplace_back(data_size, 0);
  uint64_t expected_offset = 0;
  for (const auto& [offset, byte_count] : ranges) {
    if (offset != expected_offset) {
      refuse_file("has {} between data offsets {} and {}",
                  offset < expected_offset ? "overlapping tensors" : "bytes of no tensor",
                  std::min(offset, expected_offset), std::max(offset, expected_offset));
    }
    expected_offset += byte_count;
  }
}

bool has_decoder_tensors(const json& header) { return header.contains(format_decoder_key("lin_out.weight")); }

// The key prefixes of the output layers of `spec` and of the model whose tensors `header` lists.
std::vector<std::string> list_output_prefixes(const ModelSpec& spec, const json& header) {
  const std::string decoder_prefix(kDecoderKeyPrefix);
  if (spec.pairs && (has_decoder_tensors(header) || is_captured(spec.config))) {
    return {decoder_prefix};
  }
  if (is_captured(spec.config)) {
    throw_error(
        ErrorCode::kInvalidArgument,
        "--new-output-layer does not apply to a captured model; change the module and export it again");
  }
  if (has_linear_head(spec) && header.contains(format_module_name(spec, kHeadName, /*type=*/0) + ".weight")) {
    return {decoder_prefix, "lin."};
  }
  const int last_index = static_cast<int>(spec.config.layers) - 1;
  return {decoder_prefix, "lin.", format_layer_key(last_index, ""), fmt::format("norms.{}.", last_index)};
}

// With pairs, the decoder restores the units of the targets.
Standardization get_encoder_standardization(const ModelSpec& spec) {
  Standardization standardization = get_used_standardization(spec);
  if (spec.pairs) {
    standardization.targets.clear();
  }
  if (spec.series) {
    // The outputs repeat the channels for each step of the horizon.
    const std::vector<ColumnScaling> channels = std::exchange(standardization.targets, {});
    for (uint32_t first = 0; first < spec.output_count; first += spec.series->channel_count) {
      for (const ColumnScaling& channel : channels) {
        standardization.targets.push_back(
            {first + channel.begin, first + channel.end, channel.offset, channel.scale});
      }
    }
  }
  return standardization;
}

// The constructor arguments of halograph.torch_models.PairDecoder.
json describe_decoder(const ModelSpec& spec) {
  Standardization standardization = get_used_standardization(spec);
  standardization.features.clear();
  return {{"kind", spec.config.decoder},
          {"in_channels", get_node_output_width(spec)},
          {"out_channels", spec.output_count},
          {"edge_dim", count_decoder_features(spec)},
          {"standardization", format_standardization(standardization)}};
}

// The constructor arguments that only the classes of halograph.torch_models have.
json describe_extensions(const ModelSpec& spec) {
  const JobConfig& config = spec.config;
  const Architecture& architecture = get_architecture(spec);
  json arguments = json::object();
  if ((config.residual || config.linear_residual) && !architecture.has_own_residual) {
    arguments[config.linear_residual ? "linear_residual" : "residual"] = true;
  }
  if (config.pre_norm) {
    arguments["pre_norm"] = true;
  }
  if (config.input_projection) {
    arguments["input_projection"] = true;
  }
  const Standardization standardization = get_encoder_standardization(spec);
  if (!standardization.is_identity()) {
    arguments["standardization"] = format_standardization(standardization);
  }
  return arguments;
}

// Without the counts of nodes and edges, which are no property of a model.
json describe_types(const GraphSchema& schema) {
  json description = format_graph_schema(schema);
  for (const char* key : {"node_types", "relations"}) {
    for (json& entry : description[key]) {
      entry.erase("node_count");
      entry.erase("edge_count");
    }
  }
  return description;
}

json describe_encoder(const ModelSpec& spec) {
  if (is_captured(spec.config)) {
    json description = {{"library", "halograph.export_model"},
                        {"class", spec.program->class_name},
                        {"standardization", format_standardization(get_encoder_standardization(spec))},
                        {"uses_edge_weights", uses_edge_weights(spec)},
                        {"task", get_task_name(spec.task)}};
    if (spec.schema.is_typed()) {
      description["schema"] = describe_types(spec.schema);
    }
    return description;
  }
  const JobConfig& config = spec.config;
  const Architecture& architecture = get_architecture(spec);
  json arguments = {{"in_channels", count_model_inputs(spec)},
                    {"hidden_channels", config.hidden},
                    {"num_layers", config.layers},
                    {"out_channels", get_node_output_width(spec)},
                    {"dropout", config.dropout}};
  if (config.heads != 1) {
    arguments["heads"] = config.heads;
  }
  if (config.layer_norm) {
    arguments.update({{"norm", "layer_norm"}, {"norm_kwargs", {{"mode", "node"}}}});
  }
  if (architecture.has_own_residual && has_linear_residual(spec)) {
    arguments["residual"] = true;
  }
  if (has_linear_head(spec)) {
    arguments["jk"] = "last";
  }
  if (uses_edge_features(spec)) {
    arguments["edge_dim"] = spec.edge_feature_count;
  }
  const json extensions = describe_extensions(spec);
  arguments.update(extensions);
  if (spec.schema.is_typed()) {
    arguments.update(
        {{"layer", config.model}, {"schema", describe_types(spec.schema)}, {"in_channels", json::object()}});
    for (size_t type = 0; type < spec.schema.node_types.size(); ++type) {
      arguments["in_channels"][spec.schema.node_types[type].name] = count_type_inputs(spec, type);
    }
  }
  // PyTorch Geometric's own class may load these weights too, and would silently compute other outputs.
  const bool is_extended =
      !extensions.empty() || spec.program || architecture.edge_features == EdgeFeatureUse::kMessages ||
      (uses_edge_weights(spec) && architecture.edge_weights == EdgeWeightSupport::kExtended);
  return {{"library", "torch_geometric"},
          {"version", "2.7.0"},
          {"class", spec.schema.is_typed() ? "halograph.typed_models.TypedGNN"
                                           : fmt::format("{}{}",
                                                         is_extended ? "halograph.torch_models.Extended"
                                                                     : "torch_geometric.nn.models.",
                                                         architecture.class_name)},
          {"arguments", arguments},
          {"uses_edge_weights", uses_edge_weights(spec)},
          {"task", get_task_name(spec.task)}};
}

}  // namespace

Bytes encode_safetensors(const ModelSpec& spec, std::span<const float> weights,
                         const std::string& input_description) {
  check_invariant(weights.size() == get_weight_count(spec), "weights has get_weight_count values");
  json header = {{kMetadataKey,
                  {{"format", "pt"},
                   {kArchitectureKey, describe_architecture(spec).dump()},
                   {kModelDescriptionKey, describe_model(spec).dump()}}}};
  if (!input_description.empty()) {
    header[kMetadataKey][kInputDescriptionKey] = input_description;
  }
  for (const TensorLayout& layout : get_tensor_layouts(spec)) {
    header[layout.key] = {
        {"dtype", "F32"},
        {"shape", layout.shape},
        {"data_offsets",
         {layout.offset * sizeof(float), (layout.offset + layout.element_count) * sizeof(float)}}};
  }
  std::string text = header.dump();
  text.resize(divide_rounding_up(text.size(), kHeaderAlignment) * kHeaderAlignment, ' ');
  Bytes file;
  ByteWriter writer(file);
  writer.write_value<uint64_t>(text.size());
  writer.write_bytes(text);
  writer.write_bytes(view_bytes(weights));
  return file;
}

WeightsHeader decode_weights_header(ByteView file) {
  ByteView data = file;
  json header = read_header(data);
  WeightsHeader result{
      .is_native = header.contains(kMetadataKey) && file.substr(sizeof(uint64_t)).starts_with(header.dump()),
      .data_offset = file.size() - data.size()};
  // decode_safetensors names a malformed entry.
  for (const auto& [key, entry] : header.items()) {
    if (key != kMetadataKey && entry.is_object() && entry["shape"].is_array() &&
        std::ranges::all_of(entry["shape"], &json::is_number_unsigned)) {
      entry["shape"].get_to(result.shapes[key]);
    }
  }
  const auto get_metadata = [&metadata = header[kMetadataKey]](const char* key) {
    return metadata.is_object() && metadata[key].is_string() ? metadata[key].get<std::string>() : "";
  };
  result.input_description = get_metadata(kInputDescriptionKey);
  result.architecture = get_metadata(kArchitectureKey);
  return result;
}

std::vector<float> decode_safetensors(const ModelSpec& spec, ByteView file, OutputLayer output_layer) {
  json header = read_header(file);
  header.erase(std::string(kMetadataKey));
  std::vector<std::string> new_prefixes =
      output_layer == OutputLayer::kNew ? list_output_prefixes(spec, header) : std::vector<std::string>();
  // A captured module is the encoder alone. Without steps, a random decoder needs OutputLayer::kNew.
  if (is_captured(spec.config) && spec.pairs && spec.config.steps != 0 && !has_decoder_tensors(header)) {
    new_prefixes.emplace_back(kDecoderKeyPrefix);
  }
  const auto is_new = [&](const std::string& key) {
    return std::ranges::any_of(new_prefixes,
                               [&](const std::string& prefix) { return key.starts_with(prefix); });
  };
  std::erase_if(header.get_ref<json::object_t&>(), [&](const auto& entry) { return is_new(entry.first); });
  std::vector<float> weights = make_initial_weights(spec);
  std::vector<std::pair<uint64_t, uint64_t>> ranges;
  for (const TensorLayout& layout : get_tensor_layouts(spec)) {
    if (is_new(layout.key)) {
      continue;
    }
    if (!header.contains(layout.key)) {
      refuse_file("lacks the tensor '{}'; check the job's model and layers", layout.key);
    }
    const std::span<float> values = std::span(weights).subspan(layout.offset, layout.element_count);
    ranges.push_back(read_tensor(header[layout.key], layout, file, values));
    header.erase(layout.key);
    if (layout.is_constant_zero && weights[layout.offset] != 0) {
      refuse_file("has {} in '{}', expected 0, because the tensor is not trained", weights[layout.offset],
                  layout.key);
    }
  }
  if (!header.empty()) {
    refuse_file("has the tensor '{}', which the job's model does not have", header.begin().key());
  }
  if (output_layer == OutputLayer::kFromFile) {
    require_exact_coverage(std::move(ranges), file.size());
  }
  return weights;
}

json describe_model(const ModelSpec& spec) {
  json description = describe_encoder(spec);
  if (spec.pairs) {
    description["pair_decoder"] = describe_decoder(spec);
  }
  return description;
}

}  // namespace halograph
