/* Definitions that the models of the restart rule share. */

#ifndef MUTANT
#define MUTANT 0
#endif
#define IS_MUTANT(name) (MUTANT == name)

/* A set is a bit mask. */
#define ONLY(element)        (1 << (element))
#define HAS(set, element)    (((set) >> (element)) & 1)
#define ADD(set, element)    set = set | ONLY(element)
#define REMOVE(set, element) set = set & ~ONLY(element)
#define WITHOUT_ONE(set)     ((set) & ((set) - 1))

/* A conditional that never blocks. */
#define WHEN(condition) if :: else :: (condition) ->
#define DONE fi

#define STEP(guard) :: d_step { (guard) ->
#define END }
