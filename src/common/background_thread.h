// Work that should use the time in which the training threads wait.
#pragma once

namespace halograph {

// From now on, the calling thread runs the loops of every ThreadPool by itself, so it may share a pool with
// another thread. It and the threads that it starts get about a tenth of a busy core.
void make_background_thread();

}  // namespace halograph
